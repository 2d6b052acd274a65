# S1010: one pair decides the form of every pair's IDs

**Found by** a model testing the fixes to gateways.

**Promise.** `version_4_ids` is [set for each peer](../../docs/gateways.md#set-one-up), and a pair keeps the form of its own first key.

**How it showed.** A gateway has two peers, and only the second has `version_4_ids`. After one key has gone to the first, a new pair of the second sends version 8 IDs, which that peer refuses. Its master gets only `peer_unreachable`. It takes no fault.

**Cause.** It came with the fix of [W990](W990.md). `Labels` (`crates/site/gateway/src/bindings.rs`) is keyed by `name(route, b"label")`, which hashes only the two counts of revocations. The book adds the pair to that name, but this map does not, so all pairs with the same counts share one entry.

**The same mistake elsewhere.** Read, not run: `bind_label` stores nothing for the later pairs, so W990 is open for them. Their form can also change at a restart, with no change of settings, if another pair comes first.

**Fix.** The map is keyed by the pair too.

**Cost.** An entry in memory for each pair, and a stored row at each pair's first key. It was not timed alone.

**Test.** `bugs/cases/s1010_one_pairs_ids_decide_for_all.py`.
