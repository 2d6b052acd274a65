# P1341: a gateway with an empty book refuses a restricted pair's void for good

**Closed.** A void for a pair with no route asks the [registers](../decisions/gateway-register.md) whether that pair has had keys, and gets 503 while they cannot say.

**Found by** a model testing the fix of [P1295](P1295.md), which names it as read, not run.

**Promise broken.** While a machine is silent or catching up, [a void goes on, and gets 503](../../docs/gateways.md#what-a-peer-sees).

**Trigger.** Zoe sends Alice a key, and `restrict alice bob` parts them. The gateway's `crossings.db` is deleted, as the manual says for a damaged one, while Alice's node is down. The peer's void gets 401.

**Cause.** `route_of_earlier_keys` (`crates/site/gateway/src/serve.rs`) takes a pair that is missing from this machine's book for one that has had no keys, although that book has not caught up.

**Test.** `bugs/cases/p1341_void_for_a_restricted_pair_at_an_empty_book.py`.

Also `a_void_for_a_parted_pair_is_not_refused_for_good_at_an_empty_book` and `it_finds_p1341`, in `crates/site/gateway/src/search`.

**Cost.** They are asked whatever the names, so that the peer learns none. Each such void counts as one ID against its rate.
