# W3080: a recorder that was replaced while it was cut off passes for whole, and a retry gets a second key

**Found by** a model testing the core's fixes. It is what the fix of W2321 leaves. Also in 0.5.0. Run on f24f8afc.

**Promise broken.** RTY3, RTY8 and RTY17. The site was never without a recorder, so RTY1's exception for one that served while cut off does not seem to apply.

**Takes** four faults, but only one bad disk: a witness that is cut off, a dead site, a second witness on an empty disk, and the third down during the move.

**Steps.** `west` has three witnesses. Cut off and pause its recorder, `north`. It names `south`, and Alice gets a key under a token. Kill `west`, `south` and `mid`. Start `south` on an empty disk, and let `north` return. Run `move alice --node new --stopped`. Start `mid`. Alice retries.

**Expected** the same key, `catching_up`, or a move that waits for `mid`. **Got** another key, and Bob collects both.

**How often.** 2 of 2. **Control:** if `south` keeps its disk, she gets the same key. It also held whenever `north` had heard of the new view.

**Cause.** The stay names only `north` as recorder (seen in `applications.jsonl`). By reading, `Inquiry::has_majority` counts the emptied `south`, which knows no view, so `Inquiry::recorders` takes the stale view of `north` for the last. Its `has_copy` is still set, so its page is whole. Nothing asks `mid` again.

**Fix.** A witness vouches for its note only if the view names its run. One that is silent or has no note may have helped to choose a later view, and so may any one that has restarted, since one disk may be an old copy. If those make a quorum (`quorum::could_hide_successor`), `Inquiry::recorders` lists the ones that answered or are retired. They are not whole, so the stay is in doubt as [W2321](W2321.md) says, and no format changes.

To hold the move until the silent witness is back would have stopped calls with no token too. To list that witness would have held up the retries that the known recorder can answer.

**Elsewhere.** `retire-node` of a silent node also took the highest view that any machine had (`departures/custody.rs`, [L2856](L2856.md)). It now applies the same function, and is refused in the same cases.

**Cost.** With three witnesses, new tokens are in doubt if one is down during `move --stopped` and another has restarted since the site stopped, even with its own disk. With two, it is enough that the first has restarted. One witness of three that is down or emptied, or two that have restarted, stop nothing.

**Tests.** `a_recorder_that_was_replaced_unawares_shows_no_token_to_be_new`, which fails without the fix, and the next, in `crates/lab/sim/tests/scripted/moves/tokens.rs`. The rule has its own in `crates/site/core/src/quorum.rs`. `bugs/cases/w3080_retirement_on_a_stale_view.py` shows that the retirement is refused for this reason. Without the fix it is refused there for another, so no loss by retirement was ever shown. The script that found the bug got `catching_up` on real processes.
