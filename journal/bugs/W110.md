# W110: an original that was cut off denied a key that its copy had issued

**Found by** the fault search, in seeds 5497558189560 and 5497578138981.

**How it showed.** A slave at its master's node got a final 400 for an acknowledged key, with one second copy of that machine and no other fault.

**Cause.** The original had numbered the key and told its keepers, but had not stored it when it was cut off. Its copy rebuilt the key from the keepers, and gave it to a retry.
The original asked its witnesses only about serials beyond its own lease, since it took itself to know all of the others.

**Fix.** A lone machine denies a key within its node only once it has heard, since the call, that it has no rival. No serial is exempt.

**Cost.** Out of reach of its witnesses, it answers 503 for a key that really is unknown.

**Test.** `an_original_that_is_cut_off_does_not_deny_…` in `crates/lab/sim/tests/scripted/found.rs`.
