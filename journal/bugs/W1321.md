# W1321: a slow hand-over makes `report` count collections twice

**Found by** a model testing the fixes to reports.

**Promise broken.** `collected` counts the keys that the node answered with (`docs/history.md`).

**How it showed.** With syncs of 40 ms, calls under an `Idempotency-Key` and several hand-overs, it gave 963 for 954, 1,417 for 1,412 and 1,456 for 1,444. A fourth run was exact, and so were runs with syncs of 3 ms. Before the last fix of [W725](W725.md) it was off by up to two, either way.

**Cause.** By reading: a key counted as collected as its answer left, unless the node had heard that a reply with it was written. That word comes after the answer, and a hand-over can fall between them. With slow syncs the drain runs out, so a call that was sent to both machines was answered by both runs, and each counted it.

**Fix.** A collection [counts with the commit](../decisions/counting-keys.md) that puts the key in a reply, which the successor has too.

**Test.** `a_slow_hand_over_counts_each_collection_once`, in `crates/lab/sim/tests/scripted/counts.rs`. Without the fix it gives 603 for 600.
