# W1021: once a master's old home is retired, its tokens are on one disk

**Found by** a model testing the operator's commands.

**Promise broken.** A token holds through a move and a lost disk (`docs/api.md#lost-replies`). Short of `--force`, no removal takes a needed copy of a token (`CHANGELOG.md`).

**Trigger.** Alice gets a key under a token at west. `move alice --node east`, `retire-node west` and `replace east` each exit with 0, with every machine running and a clean `status`. Her retry gets 200 and another key, while Bob can still collect the first. The same follows if east loses its disk. In the controls west stays.

**Cause.** `Estates::inherit` (`crates/site/core/src/stock/estates.rs`) writes the fetched deeds only to the new home's journal, and tells no recorder. They can be fetched again only from the former home, which `Stays::lacking` (`stock/stays.rs`) passes over once it is retired. No check in `crates/operator/cluster/src/departures` counts those deeds.

**Fix.** A node's recorder keeps the deeds that it has inherited, as it does its own. A node that has any names a recorder, even before its first call. That costs as much again as the recorder of the former home stored.

**Tests.** `a_token_outlives_its_first_home_and_the_disk_of_its_next` in `crates/lab/sim/tests/scripted/moves/tokens.rs`, and `bugs/cases/w1021_*.py`.
