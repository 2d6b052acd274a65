# W25: a node with no links counted as retired

**Found by** a model testing the operator's tools. Between `retire-link` and `add-link`, a moved slave got a final 400 for a key that was served later.

**Cause.** The core took a node with no neighbours as gone for good.

**Fix.** It is given the map's retired nodes.

**Test.** `a_node_that_only_has_no_links_is_still_asked_for_its_keys` in `crates/lab/sim/tests/scripted/delivery/resending.rs`.
