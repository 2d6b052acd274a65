# S12: one empty `Shelve` kept a node from starting

**Found by** a model testing the link devices.

**How it showed.** A peer had a node shelve an empty span at the last offset. The node stored it, and at its next start took its disk for damaged.

**Cause.** Loading checked the span, and storing did not.

**Fix.** Both use one check. An empty piece that is already on a disk loads, and goes when the two ends compare their reserves.

**Cost.** None.

**Test.** `lasting_harm::a_node_can_still_start_after_another_has_had_it_shelve_an_empty_span`.
