# K2141: a moved slave's new home keeps a finished key that a silent holder knew of

**Found by** the fault search, in seed 10996416278928.

**How it showed.** A slave read a key, and its node fell silent before the source had heard. The slave moved, and asked for the key again. The source shipped it to the new home, where it stayed for its lifetime, although both holders had soon finished it.
No answer was wrong: a later call would have asked the silent holder first.

**Cause.** The new home asked a holder that had yet to answer only while a call waited.

**Fix.** It asks such a holder every 5 s for as long as it has the key.

**What lost.** Dropping a guest that nobody has asked for: a slave that retries slowly over a thin link would never get it. Asking the source alone: after two lost disks it would end the only copy.

**Cost.** A holder that comes back with the key ships it once for nothing.

**Test.** `a_guest_goes_once_a_holder_that_was_silent_says_that_its_key_is_finished` in `crates/lab/sim/tests/scripted/delivery/visits.rs`.
