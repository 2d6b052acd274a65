# W3530: with slow disks, a token's reply left before its deed if only the standby was cut off from the recorder

**Found by** a model testing the route of deeds through the standby. New in `e83e2a01`, and run on `9e154a56`.

**Promise broken.** DSK53 and RTY1. The recorder is sound, and the active machine reaches it.

**Steps.** Both of west's disks take 85 ms to sync. Cut the line between its standby and its recorder. Make a call with a new token, and kill both machines at its reply. Start them on empty disks, and retry.

**Expected.** The same key. **Got** another.

**How often.** 4 of 6 tries. With no cut, on `749389c6` and on 0.5.0, 0 of 6 each. It showed with syncs of 45 ms too, but not of 30 ms.

**Cause,** by reading. While the route was open, the standby was not asked for a receipt, so its sync stood for one. Only then did `Session::ask_if_overdue` start its clock, and the deed went directly 20 ms later. But `Recorder::fall_back_on_standby` counts its 60 ms from the start of the commit, so they could be over before that.

**Fix.** [W3301](W3301.md)'s fix, `1ba94035`, asks for a receipt of each commit with a new token, so the deed goes directly 20 ms after that. On `2a86b54e` the retry got the same key in all of 16 tries, and in 10 more with syncs of 30 to 85 ms.

That did not cover a standby that stalls for 45 ms, or a wrap with no token. So whenever the machine stops waiting for the recorder, it now first sends directly whatever may be stuck at the standby, and every commit with deeds asks for a receipt as it did in 0.5.0.

**Cost.** That receipt, which is one small message.

**Tests.** `bugs/cases/w3530_deed_waits_on_a_standbys_cut_line.py`, and in `crates/lab/sim/tests/scripted/round_trips.rs` `nor_does_a_reply_leave_ahead_of_its_deed_if_the_sites_disks_are_slow` and `or_if_the_standby_stalls`. The last fails with only the receipt.
