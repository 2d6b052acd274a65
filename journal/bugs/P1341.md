# P1341: a gateway with an empty book refuses a restricted pair's void for good

**Known issue.** While `restrict` parts a pair, a gateway that has lost its `crossings.db` answers the peer's void with 401 until it has copied the pair's keys. After `unrestrict` the slave can collect that key, unless the peer has asked again.

**Found by** a model testing the fix of [P1295](P1295.md), which names it as read, not run.

**Promise broken.** While a machine is silent or catching up, [a void goes on, and gets 503](../../docs/gateways.md#what-a-peer-sees).

**Trigger.** Zoe sends Alice a key, and `restrict alice bob` parts them. The gateway's `crossings.db` is deleted, as the manual says for a damaged one, while Alice's node is down. The peer's void gets 401.

**Cause.** `route_of_earlier_keys` (`crates/site/gateway/src/serve.rs`) takes a pair that is missing from this machine's book for one that has had no keys, although that book has not caught up.

**Fix to try.** Answer 503 to a void with no route that names one of the peer's own applications, whatever the other name, until every machine that could have such keys has been heard. The peer then learns no more names.

**Test.** `bugs/cases/p1341_void_for_a_restricted_pair_at_an_empty_book.py`.
