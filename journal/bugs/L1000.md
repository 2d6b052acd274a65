# L1000: retiring a master's former home leaves its waiting keys, and their tokens, on one disk each

**Known issue.** After `move` and `retire-node` of a master's former home, its waiting keys and their tokens have one copy each, with no warning. One lost disk then gives the slave a final 400, or a retry a second key. Keep the node until `status` shows no uncollected keys there.

**Found by** a model testing the core.

**Promise broken.** Acknowledged keys and tokens outlive one lost disk (the fault budget in `docs/threat-model.md`, and `docs/api.md#lost-replies`). The changelog says that, short of `--force`, no removal takes a needed copy of a key or a token.

**How it showed.** Alice, at west, got a key for Bob, at east, under an `Idempotency-Key`. With every machine running, `move alice --node south` and `retire-node west` exited with 0, and `status` said "No alarms".
If east then lost its disk, Bob got 400. If south did, Alice's retry got another key. Each showed in 3 runs of 3, and neither does if west stays.

**Cause.** [L605](L605.md) was fixed only for a slave's former home. `check_holdings` (`crates/operator/cluster/src/departures/only_copies.rs`) counts no waiting keys if the node that leaves is their source.
Nothing copies them again, and `stock/one_copy.rs` leaves retired peers out. A home with an empty disk asks only former homes for tokens, and `Stays::lacking` (`stock/stays.rs`) skips retired ones. Its recorder has none of the deeds that it inherited.

**Fix to try.** Refuse the retirement while the node has issued any unfinished key, as for a destination. A lost site that is retired leaves the same single copies, so raise `one-copy` for those, or send inherited deeds to the recorder.

**Test.** `bugs/cases/l1000_masters_former_home_is_retired.py`.
