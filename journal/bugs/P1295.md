# P1295: a void for a restricted pair is refused for good, and its key lives on

**How it showed.** While `restrict` parts a pair, the peer's void of one of its keys gets 401. After `unrestrict` the slave can collect that key, unless the peer has asked again.

**Found by** a model testing the third fixes to gateways. [A1014](A1014.md) names it as read, not run.

**Promise broken.** [A void drops an uncollected key](../../docs/gateways.md#what-a-peer-sees), and 401 is for another's application.

**Trigger.** The peer relays a key from Zoe to Alice. After `restrict alice bob` it voids the key, and gets 401. After `unrestrict alice` she collects it. A Keybraid peer repeats a refused void, but another may take 401 as final.

**Cause.** `on_void` and `on_void_with_no_route` (`crates/site/gateway/src/serve.rs`) go by `route`, which fails while the two may not pair. Read, not run: it also fails once either demands shielding or two paths.

**Fix.** With no route, `route_of_earlier_keys` serves a void by `whereabouts`, if the foreign application is this peer's and this machine's book has keys of the pair. So the peer learns no more names.

**Not covered.** Read, not run: a machine whose book has none of the parted pair's keys, as after the loss of its disk, still answers 401.

**Cost.** A void with no route reads the book's list of pairs. That was not timed.

**Test.** `bugs/cases/p1295_void_for_a_restricted_pair.py`.
