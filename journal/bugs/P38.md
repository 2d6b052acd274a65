# P38: a far device that lost its store stopped the link for minutes

**Found by** a model testing the clients and connectors.

**How it showed.** The far device restarted empty while the near one held 30,000 keys. The link then yielded nothing, and got rid of 410 lost keys a second. It is another case of [S39](S39.md).

**Cause.** A backlog was thrown away only if the far store was the smaller, and never for a seed. The leader could not tell a far end that lacks a key from one that fails.

**Fix.** The follower says when its device answers 400 or 404, for pad and for a seed. The leader then throws away 8 s of the link's rate, and eight times more for each such block in a row.
Emptying the store at once was not chosen: one late key would cost all of it, and a device that makes key faster than it can be drawn would never be empty.

**Cost.** A key that is over 2.5 s late costs up to 8 s of the backlog. The protocol has one more outcome.

**Test.** `a_backlog_that_the_far_device_has_lost_is_thrown_away` and `a_far_device_that_only_fails_…` in `crates/lab/sim/tests/devices/habits.rs`, and `a_far_end_that_says_it_has_no_such_key_…` in the device crate.

Each try still waits 2.5 s for late keys, so the script's 30,000 keys stop the link for 7.5 s, where they stopped it for over a minute. A reserve covers that. The script has none, and 30 of its 100 rekeys were still refused.
