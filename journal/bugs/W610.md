# W610: a site with an empty disk tells its recovery node that a live key is gone

**Fixed.** A recovery node ends a lost site's deed only on its holder's word. The tests are in `crates/lab/sim/tests/scripted/recovery`.

**Found by** a model testing the core.

**What happens.** Alice has a key for Anna under an `Idempotency-Key`, both at `west`. `west` is lost, and Alice is recovered to `east`. Anna has no recovery node, so Alice's retry waits for the site. `west` starts with an empty disk. The retry now gets **other keys**, while the first is still live: Anna collects it afterwards.

**Trigger.** One empty disk, and a retry that arrives before the site has its deeds back. The script pauses the recorder for a few seconds. A recorder that is down, or a long backlog (S560), would open the same window.

**Promise broken.** "A retry gets the same keys", and for such a pair it "waits for the site's return" (`docs/recovery.md`). A token holds through a lost disk (`docs/api.md#lost-replies`).

**Cause.** `crates/site/core/src/stock/fetches.rs:62` (`sight`) answers `Gone` if `would_hold` is true and no deed is parked. For a node's own stock `would_hold` is always true (`ledger/mod.rs`, `is_caught_up`), even before the run has been admitted. The slave's twin of this check, `absence` in `forwarding.rs`, also demands a lease and the keepers' word. `salvage.rs` (`replay_inherited`) then ends the deed, and 3 s later takes the token for new.

**The same mistake elsewhere** (read, not run). `salvage.rs` (`fetch`) takes a retired keeper or destination to mean `Gone`, without asking a site that is back and still has the key.

**Fix to try.** Give `sight` the conditions of `absence`: for the node's own stock, say nothing until `serials.is_leased()`, and while `reclaiming.may_turn_up`.

**Runs.** `w610_empty_site_denies_a_retrys_key.py`: shown in 3 runs of 3. The control held.
