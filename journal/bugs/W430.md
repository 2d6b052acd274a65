# W430: a retry gets new keys after a recovered site's recorder loses its disk

**Known issue.** If a recovered site's recorder loses its disk, and is the recovery node or has yet to give that the site's facts, a retry with an `Idempotency-Key` gets new keys. That is within the fault budget.

**Found by** the fault search, in 1 of 200 seeds that lose a site: `keybraid search --seed 21990233755561`.

**Cause.** A recorder with no facts answers as if the site had none, so the recovery node takes every token for new.

**Fix to try.** A recovery names the view that its recorder must have on disk, and one that lacks it does not answer. Calls with tokens would then wait for the operator's word, so the site must also send its facts once it is back.

**Test.** `a_retry_at_a_recovery_node_would_get_no_new_key_…` in `crates/lab/sim/tests/scripted/recorders.rs`.
