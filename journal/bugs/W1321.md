# W1321: a slow hand-over makes `report` count collections twice

**Found by** a model testing the fixes to reports.

**Promise broken.** `collected` counts the keys that the node answered with (`docs/history.md`).

**How it showed.** With syncs of 40 ms, calls under an `Idempotency-Key` and several hand-overs, it gave 963 for 954, 1,417 for 1,412 and 1,456 for 1,444. A fourth run was exact, and so were runs with syncs of 3 ms. Before the last fix of [W725](W725.md) it was off by up to two, either way.

**Cause.** Not traced.

**Test.** None, since its script shows it only by timing. The bug is open.
