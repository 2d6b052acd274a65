# K1741: three new links give an ID to a second pair

**Found by** a model reading the rules of the [register](../decisions/gateway-register.md).

**How it showed.** One `apply` linked a stopped gateway to three nodes that come before its neighbours in the map. Another gateway then gave Bob all 8 keys that Alice had collected, with no mark.

**Cause.** The three became the keepers. They took the change for a blackout, copied nothing from each other, and were whole.

**Fix.** A copy that rests on no whole keeper must hear the gateway's node, which stores each ID.

**What lost.** Refusing such an `apply`, since a race can merge three changes into one.

**Cost.** If a blackout restarts two of four keepers and their gateway stays down, other gateways take in no key until it is back, replaced or retired.

**Not covered.** The gateway's node may lose its book, or be retired, before the new keepers have heard it. That was not tried.

**Test.** `bugs/cases/k1741_new_links_replace_a_registers_keepers.py`.
