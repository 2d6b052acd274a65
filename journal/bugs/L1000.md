# L1000: retiring a master's former home leaves its waiting keys, and their tokens, on one disk each

**Found by** a model testing the core.

**Promise broken.** Acknowledged keys and tokens outlive one lost disk (the fault budget in `docs/threat-model.md`, and `docs/api.md#lost-replies`). The changelog says that, short of `--force`, no removal takes a needed copy of a key or a token.

**How it showed.** Alice, at west, got a key for Bob, at east, under an `Idempotency-Key`. With every machine running, `move alice --node south` and `retire-node west` exited with 0, and `status` said "No alarms".
If east then lost its disk, Bob got 400. If south did, Alice's retry got another key. Each showed in 3 runs of 3, and neither does if west stays.

**Cause.** [L605](L605.md) was fixed only for a slave's former home. `check_holdings` (`crates/operator/cluster/src/departures/only_copies.rs`) counts no waiting keys if the node that leaves is their source.
Nothing copies them again, and `stock/one_copy.rs` leaves retired peers out. A home with an empty disk asks only former homes for tokens, and `Stays::lacking` (`stock/stays.rs`) skips retired ones. Its recorder has none of the deeds that it inherited.

**Test.** `bugs/cases/l1000_masters_former_home_is_retired.py`.

**Fix.** A running node is not retired while it is either end of an unfinished key.

**What it does not cover.** A site that is lost has taken the second copies with it, so its retirement takes nothing more. [W1021](W1021.md) is about the tokens that a new home has inherited.

**Cost.** A master's former home stays until its keys are collected or expire. Tests that retired one sooner now see the refusal, and then force it.

**The refusal is no wider than that.** It counts only unfinished keys that have the node at one end, and only for a retirement. [L680](L680.md)'s first script retired a master's node with one such key waiting, which is this very case, so it now forces that step.
