# S3642: after a lost disk, the keys that several stocks send again can fill a thin link

**Known issue.** Other pairs can get `shortage` until those keys have their second copies. No key is lost.

**Found by** a model fixing [S76](S76.md), in the simulator.

**Cause.** Each stock holds the keys that nobody has asked for to half of a link's rate. Their senders are different nodes, which do not know of each other.

**What a fix needs.** The link must keep the count, so a booking must say that its keys are unasked. That is a new kind of claim.

**Test.** `a_thin_link_would_serve_live_calls_while_it_carries_the_second_copies_of_several_stocks`, in `crates/lab/sim/tests/scripted/restoring.rs`.
