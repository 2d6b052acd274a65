# K1741: three new links give an ID to a second pair

**Found by** a model reading the rules of the [register](../decisions/gateway-register.md).

**How it showed.** One `apply` linked a stopped gateway to three nodes that come before its neighbours in the map. Another gateway then gave Bob all 8 keys that Alice had collected, with no mark.

**Cause.** The three became the keepers. They took the change for a blackout, copied nothing from each other, and were whole.

The first fix made such a copy hear the gateway's node, which stores each ID. An empty book met that, and so did a retired gateway. Both were then staged, and gave the ID to a second pair.

**Fix.** Each book notes among which keepers it was last whole. Until one has been among the present ones, a copy must hear every node that may have kept the register: each that has been linked to the gateway, and the other gateways. A gateway that has run throughout will do instead, and so will two keepers that have. For that, an ID is now stored at the gateway's node, and not only at one of its machines. `retire-node` and `apply` refuse to retire any such node meanwhile.

**What lost.** Refusing such an `apply`, since a race can merge three changes into one. Always hearing every former neighbour, since one dead node would then stop every peer's keys after a blackout.

**Cost.** If a blackout restarts two of four keepers and their gateway stays down, other gateways take in no key until it is back, replaced or retired. A register's first copy waits for all of the gateway's neighbours and for the other gateways, which widens [S1742](S1742.md). So does a copy after its keepers have changed while it was down.

**Tests.** `new_keepers_copy_from_the_former_if_the_gateway_has_lost_its_book_or_retired` and `after_a_blackout_no_former_keeper_is_needed_again` (`crates/site/gateway/src/search/repeats.rs`), and `bugs/cases/k1741_new_links_replace_a_registers_keepers.py`.
