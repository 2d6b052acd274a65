# W3080: a recorder that was replaced while it was cut off passes for whole, and a retry gets a second key

**Known issue.** No fix has landed.

**Found by** a model testing the core's fixes. It is what the fix of W2321 leaves. Also in 0.5.0. Run on f24f8afc.

**Promise broken.** RTY3, RTY8 and RTY17. The site was never without a recorder, so RTY1's exception for one that served while cut off does not seem to apply.

**Takes** four faults, but only one bad disk: a witness that is cut off, a dead site, a second witness on an empty disk, and the third down during the move.

**Steps.** `west` has three witnesses. Cut off and pause its recorder, `north`. It names `south`, and Alice gets a key under a token. Kill `west`, `south` and `mid`. Start `south` on an empty disk, and let `north` return. Run `move alice --node new --stopped`. Start `mid`. Alice retries.

**Expected** the same key, `catching_up`, or a move that waits for `mid`. **Got** another key, and Bob collects both.

**How often.** 2 of 2. **Control:** if `south` keeps its disk, she gets the same key. It also held whenever `north` had heard of the new view.

**Cause.** The stay names only `north` as recorder (seen in `applications.jsonl`). By reading, `Inquiry::has_majority` counts the emptied `south`, which knows no view, so `Inquiry::recorders` takes the stale view of `north` for the last. Its `has_copy` is still set, so its page is whole. Nothing asks `mid` again.

**Elsewhere,** suspected. `recorders_of` in `departures/custody.rs` also takes the highest view that any machine has, with no quorum (L2856).

**Fix.** Trust the list of recorders only if the witnesses that cannot vouch for their notes (silent, or restarted since the view that names their run) are too few to have chosen a later view. Otherwise put the stay in doubt, or wait for the silent one.

**Test.** `bugs/cases/w3080_replaced_recorder_passes_for_whole.py`.
