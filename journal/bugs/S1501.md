# S1501: an heir believes a deed of a key that it has ready, and stops

**Found by** a model reading what leaves a node before its commit. It has been shown only in virtual time.

**Trigger.** A site with a standby and a recovery node has just replaced its recorder. The standby is cut off, and the active machine dies within about 40 ms, with calls for a far stock under way.

**How it showed.** The heir panicked with "a key is issued once", at its first call. That check kept the key from going to two pairs.

**Cause.** A deed with no token goes to the recorder beside its commit, which the heir lacks. So the heir inherits the key as ready. It is spared its recorder's deeds, but not a former recorder's, and it believed those.

**Fix.** No deed counts for a key that this run has ready. Every reply waits for the standby, so nobody has had it.

**What lost.** Withholding every deed until its commit has ended. Each plain call at a guarded site would take a round trip after its sync, and not beside it.

**Cost.** No sync or message.

**Test.** `an_heir_believes_no_deed_of_a_key_that_it_has_ready`, in `scripted/mid_call.rs`.
