# W85: a dropped reply let a second fetch overtake the evidence that another was read

**Found by** a model running fresh seeds of the fault search (4398956520322 and 910018499).

**How it showed.** A slave read a key at its node's standby, and at once asked the active machine for it again. It got the key, marked as a possible repeat, instead of 400.

**Cause.** A repeat waits 50 ms for evidence that the last reply was read, unless a reply has been dropped. But a client that calls both machines drops the slower reply while the other is on its way.
Here that was the master's reply, for a pair within one node, and its report names the same keys.

**Fix.** If a dropped reply may be one of several, a call under another token, or none, still waits for the evidence.

**Cost.** Such a call waits 50 ms even if every reply was in fact dropped.

**What lost.** Waiting after any dropped reply: a node whose disk had hung then took 50 ms to refuse each retry.

**Test.** `a_repeat_waits_for_evidence_although_another_reply_with_the_key_was_dropped` in `crates/lab/sim/tests/scripted/delivery/repeats.rs`.
