# K420: a collected key stayed at its master's node

**Found by** the fault search, in about one seed in 15,000.

**How it showed.** The slave's node lost its record of a delivery. The master's node then kept the key for good, and sent it again each time that the other had dropped it.

**Cause.** A sweep stops counting a key once it is due. One with a token then waits for the witnesses, and word of a possible rival calls its end off. Nothing brought another sweep, unless its stock had other keys.

**Fix.** Calling an end off makes the stock due for a sweep.

**Test.** `a_key_whose_end_is_called_off_still_expires` in `crates/lab/sim/tests/scripted/keepers/given_up.rs`.
