# K2141: a moved slave's new home keeps a finished key that a silent holder knew of

**Found by** the fault search, in seed 10996416278928.

**How it showed.** A slave read a key, and its node fell silent before the source had heard. The slave moved, and asked for the key again. The source shipped it to the new home, where it stayed for its lifetime, although both holders had soon finished it.
No answer was wrong: a later call would have asked the silent holder first.

**Cause.** The new home asked a holder that had yet to answer only while a call waited.

**Fix.** It asks such a holder every 5 s for as long as it has the key.

Seed 9896904655010 had another way to the same end. The slave had closed on the key, asked once at his new home, and gave up before it came. When he had moved on, that home told the holders to finish the key, but kept its own copy, since that had not been read. It now goes too.

**What lost.** Dropping a guest that nobody has asked for: a slave that retries slowly over a thin link would never get it. Asking the source alone: after two lost disks it would end the only copy.

**Cost.** A holder that comes back with the key ships it once for nothing.

**Tests.** `a_guest_goes_once_a_holder_that_was_silent_…` and `a_guest_that_was_never_sent_…` in `crates/lab/sim/tests/scripted/delivery/visits.rs`.
