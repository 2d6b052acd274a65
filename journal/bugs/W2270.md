# W2270: after a lost machine or a move, `report`'s counts can be off by its `in_doubt`

**Known issue.** It is what [W1264](W1264.md) leaves. The report states the bound beside each count, and no key is affected.

| Count | When |
|---|---|
| `keys` or `collected` is too low | A machine loses its node with commits under way, and restarts before it hears which of them its successor has |
| `collected` is too high | A slave collects a key again after its node has lost its disk, and the first count has outlived that disk |
| `unseen` is too low | A gateway refuses a call that has a token, and its master moves before the key ends |

**Cause.** A count is kept by the machine that made the commit, beside the store. The only word of these three is at a machine that may be gone for good.

**No fix was tried.** Counts that were stored in each commit would end the first case, for a new record in the store and on the wire, and a write for each pair in each commit. The others need a count for each key, at two nodes.

**Tests.** The last three in `crates/lab/sim/tests/scripted/counts.rs`. Each also checks the bound.
