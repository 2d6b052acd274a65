# S3078: a recovered site cannot be retired, if its slave's recovery node was changed while a key waited

**Found by** a model testing the core's fixes. Also in 0.5.0. Run on 932ba464.

**Promise broken.** REC8, and `docs/recovery.md`: after a recovery, evacuate the site and retire it.

**Takes** a change of `recovery`, and one lost site.

**Steps.** Alice takes a key for Anna, both at `west`. Change Anna's recovery node from `first` to `second`, and wait for the new wrap. Kill `west`, wait for `recovered`, evacuate it with `--stopped`, and run `retire-node west`.

**Expected** exit status 0. **Got** 2: "only it can give out 1 or more keys". That is false: Anna then collects the key at `second`. The operator is left with `--force`. The refusal ends once the keys are finished, which it did not on 0.5.0.

**How often.** Every time, in 11 stagings, also where Anna had no recovery node at first. **Control:** with `second` from the start it holds.

**Cause,** suspected from reading. Keepers still have the deposits of the earlier wrap. `check_no_key_is_within` (`departures/custody.rs`) tallies those by their own `heir`, which has not inherited, and so counts them as stranded. L3023's script passes, perhaps since its former heir still has the site's mask.

**Fix.** Where the site's recorders have said all that it ever issued, only their deeds are judged. Otherwise deposits count as before.

**Cost.** None. A site that was not recovered, or whose recorder has lost its deeds, is still refused for an old deposit.

**Test.** `a_deposit_of_an_earlier_wrap_strands_no_key_once_the_recorders_have_said_all`, in `crates/operator/cluster/src/departures/custody.rs`, fails without it. The tester's script held on real processes, which confirms the cause.
