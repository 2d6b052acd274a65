# K21: keys that a relay in hostile hands had seen were issued after its revocation

**Found by** a model testing the operator's tools. It is another case of [K5](K5.md).

**How it showed.** After `replace r1 --force`, 71 of the next 100 keys had crossed the old `r1`, with no mark.

**Cause.** Stock is erased when a link on its path gets a new generation, and `replace` gave none.

**Fix.** `replace --force` and `remove-standby --force` draw a generation for each link of the node, and of a link simulator on that machine.

**What lost.** Doing so without `--force` would empty a site's reserves whenever a dead standby is replaced. A relay that is not in hostile hands is trusted with what it has carried.

**Cost.** The pad of those links, and a short shortage.

**Test.** `topology::no_key_is_served_that_crossed_a_relay_in_hostile_hands`, and [K22](K22.md)'s.
