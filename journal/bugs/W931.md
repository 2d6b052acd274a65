# W931: a node that recalls half a batch answers its retry with 400

**Found by** a model testing the core.

**Promise broken.** A token holds through a lost disk (`docs/api.md#lost-replies`). `enc_keys` gets 400 only for a malformed request or an unknown name (`docs/api.md#errors`).

**How it showed.** Alice asks for 128 keys for Anna, at the same node, with an `Idempotency-Key`. The node is cut off when its recorder has half of the deeds, and comes back with an empty disk. It has no recovery node. Every retry gets 400, although none of the keys was ever given out. It showed in 4 runs of 4. The control, cut off before any deed, held. Four runs with a slave at another node held, but may have missed the middle of their smaller batch.

**Cause.** As in [W603](W603.md), which foresaw this, `machine/recorder/session.rs` (`poll`) splits one call's deeds over several entries. `Ledger::replay` (`crates/site/core/src/stock/ledger/retries.rs`) then takes fewer keys than were asked for to mean that some were collected, and returns `Replay::Gone`. Only the recovery node's side of that was changed.

**Fix.** As for [W603](W603.md).

**Test.** `a_batch_that_was_half_recorded_is_served_at_home` in `crates/lab/sim/tests/scripted/mid_call.rs`. The script that showed it no longer did.
