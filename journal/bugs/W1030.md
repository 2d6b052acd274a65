# W1030: a site whose two disks go back unseen ignores its recorder, and a retry gets a second key

**Found by** the fault search that loses a site in mid-call, in seed 12094627923045.

**How it showed.** Both machines of a site lost power just after a reply, and came back with disks from 0.7 s before. Its recorder had the token, but the retry got another key. A site with one machine holds.

**Cause.** Two machines that restart together need no recorder to fence them. So they asked none, unless the witnesses knew their disks to be old.

**Fix.** They ask it, and go on without it only after a second of silence. A takeover still asks none, since its disk has not restarted. What a silent recorder leaves is part of [L782](L782.md).

**Cost.** Such a restart takes a second longer while the recorder is down.

**Test.** `a_token_outlives_two_disks_that_go_back_unseen` in `crates/lab/sim/tests/scripted/standbys/fire.rs`.
