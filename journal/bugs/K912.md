# K912: a gateway's ready key outlives `replace --force` of a relay that saw it

**Closed.** Every change of the map drops all ready keys, as for [W669](W669.md).

**Found by** a model testing the clients and connectors.

**Promise.** After `replace --force`, no key is issued that the old machine has seen ([K21](K21.md)). The system never silently hands out weaker material.

**How it showed.** A slow peer had one call refused, which left a ready key at the master's node. The only relay was then replaced with `--force`, and `sync` succeeded.
The next call that met a slow peer got that key, which the old relay had seen whole. That was so in 3 of 3 runs. With a quick peer after the change, it held in 2 of 2.
Ready keys last for a twelfth of `key_lifetime_s`, five minutes by default, and a pair can have 1,024 calls' worth.

**Cause,** at `39c58c8e`. The core counts a ready key as issued, so a link's new generation does not erase it. `Shelf::take` (`crates/site/gateway/src/ready.rs`) checks only `Route::terms`,
and `route_under` (`crates/site/node/src/key_service/stand_in.rs`) leaves the links' generations out of those.

**The same mistake elsewhere.** Read, not run: a replaced device ([K5](K5.md)), `retire-link`, `retire-simulator` and `remove-standby --force`.

**Tests.** `bugs/cases/k912_ready_key_outlives_its_relays.py`.
