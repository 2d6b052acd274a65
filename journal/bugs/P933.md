# P933: a site that has lost its disk waits for its recovery node

**Known issue.** A site that comes back with an empty disk while its recovery node is down refuses every `enc_keys` between its own applications, retries too, until that node is back. No alarm says why.

**Found by** a model testing the core.

**Promise broken.** A pair is served again 10 s after an old or empty disk (`docs/testing.md#rekeys`), and a token holds through a lost disk (`docs/api.md#lost-replies`). No page says that a call needs the recovery node to be up.

**How it showed.** East, the recovery node, has west's mask and is then stopped. West restarts with an empty disk, before it can be recovered. It is ready, and serves a pair with another node. Calls within west get `catching_up`. It showed in 4 runs of 4. The control, which keeps the disk, held. So did release 0.3.0: this came with the fix of [L604](L604.md).

**Cause.** Only west's own disk records that east has stored the mask (`Record::Estate`, in `crates/site/core/src/stock/estates.rs`). Without that, `awaits_heir` holds up every call in `Stocks::replay` (`stock/for_masters.rs`), before it looks for an earlier reply. A disk from 0.3.0 has no such record either (read, not run).

**Fix to try.** Tell the recorder that record as a fact, or put it in the view. Let a retry through if its keys have their wraps. Raise an alarm while calls wait for a recovery node, and say so in `docs/recovery.md`.
