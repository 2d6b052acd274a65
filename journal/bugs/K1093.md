# K1093: a revoked pair's key goes to another pair, through another gateway

**Known issue.** A peer can send a revoked pair's IDs and bytes again through another gateway, and a second pair gets them with no mark, if the first gateway is silent and has other pairs, or its last foreign name has been enrolled elsewhere.

**Found by** a model testing the fix of [K664](K664.md).

**Promise.** Each key ID goes to exactly one pair. An ID that another pair has had gets "`failed`, at any gateway" ([the manual](../../docs/gateways.md)).

**How it showed.** Alice collected eight of Zoe's keys through east, and was revoked. The peer sent the same keys for Yann and Bob through north. Bob got all eight, unmarked, in 3 of 3 runs, so the revoked Alice knows his keys. Revoking Zoe did the same. Every machine was running. With no revocation, or with either name moved, he got none unmarked.

**Cause.** `Gateway::catch_up` (`crates/site/gateway/src/catch_up.rs`) makes the districts from the pairs that the directory lists now. A revoked pair has none, so `census` asks neither east nor west, although their books had the IDs, and calls itself whole.

**The same mistake elsewhere.** Read, not run: if the first gateway has other pairs but is silent, their slaves' nodes are asked in its place, and the revoked pair's is not.

**Fixed in part.** A census asks every node that has a foreign name, revoked or not, and marks the key if one with no pair is silent.

**Cost.** Such a node, while it is down and not retired, has every peer's keys marked.

**Fix to try.** Keep a revoked pair's district for as long as its rows live. A machine that restarts must find it too, so derive it from the directory.

**Test.** `bugs/cases/k1093_id_of_a_revoked_pair.py`.
