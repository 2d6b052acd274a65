# A1241: the warning ends while a void has yet to reach the far slave's node

**Found by** a model testing the fixes to gateways, as a lead from reading.

**Promise.** A revoked name's keys are [voided at the peer](../../docs/gateways.md#after-a-revocation), and `status` warns until then.

**How it showed.** Two simulated networks. Zoe's node is cut off from her gateway when Alice is revoked. That gateway says `failed to void` after a second, and our warning ends, although her node has not heard of the void.

**Cause.** The standard has one status for a key that has been collected and for a void that is unfinished. `settle_voids` (`crates/site/gateway/src/export.rs`) takes both as final.

**Fix.** Keybraid gives an unfinished void the `message` `keybraid_void_goes_on`, and asks again when it hears that. A void that is repeated is stored once. A bare `failed to void` stays final, since every collected key gets it.

**Cost.** The warning lasts, and the voids are repeated, while any far machine with the pair's book is silent or catching up. They lapse after two hours by default. Those repeats caused [S1293](S1293.md).

**Test.** `a_void_that_has_yet_to_reach_the_far_slaves_node_leaves_the_warning`, in `crates/site/gateway/src/search/stories.rs`.
