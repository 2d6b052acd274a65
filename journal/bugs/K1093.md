# K1093: a revoked pair's key goes to another pair, through another gateway

**Closed.** IDs are in [registers](../decisions/gateway-register.md), which know nothing of the directory's pairs. A new disk copies them, and a retired gateway's lives on at its neighbours. The census below is gone.

**Found by** a model testing the fix of [K664](K664.md).

**Promise.** Each key ID goes to exactly one pair. An ID that another pair has had gets "`failed`, at any gateway" ([the manual](../../docs/gateways.md)).

**How it showed.** Alice collected eight of Zoe's keys through east, and was revoked. The peer sent the same keys for Yann and Bob through north. Bob got all eight, unmarked, in 3 of 3 runs, so the revoked Alice knows his keys. Revoking Zoe did the same. Every machine was running. With no revocation, or with either name moved, he got none unmarked.

**Cause.** `Gateway::catch_up` (`crates/site/gateway/src/catch_up.rs`) makes the districts from the pairs that the directory lists now. A revoked pair has none, so `census` asks neither east nor west, although their books had the IDs, and calls itself whole.

**The same mistake elsewhere.** Read, not run: if the first gateway has other pairs but is silent, their slaves' nodes are asked in its place, and the revoked pair's is not.

**Fixed in part.** A census asks every node that has a foreign name, revoked or not, and marks the key if one with no pair is silent.
A pair that has ever been revoked also keeps a district, made of every node where its names have lived. So its slave's node speaks for a silent gateway, and a former gateway is asked too.

**Cost.** A gateway with no pair, while it is down and not retired, has every peer's keys marked. So has a silent former home of a revoked pair's slave, while that pair's gateway is silent too. A foreign name that was enrolled elsewhere adds its former nodes to every census. That was not timed alone.

**Tests.** `a_revoked_pairs_id_outlives_its_gateway`, `a_names_next_holder_gets_no_id_of_the_last` and `it_finds_k1093`, in `crates/site/gateway/src/search`. `bugs/cases/k1093_id_of_a_revoked_pair.py`.

**The last keeper.** A retired gateway's neighbours could all be retired, one by one, and a later gateway then knew none of its IDs. The last now stays until its book has let them lapse, and its refusal says how long that is.
Filling the register up with other nodes lost: they need not reach each other's `api_listen`, and any of them could then stop every peer's keys for good.
`bugs/cases/k1093_keepers_retire_together.py` tests it. What `--force` can still do is a part of the limit [K677](K677.md).
