# W440: a recorder dropped a site's facts for another node's view

**Found by** the fault search, once nodes renewed their masks each second, before release.

**How it showed.** A recorder's own request was played back to it as the site's, which takes broken TLS. A retry at the recovery node then got a new key.

**Cause.** Any later view that did not name the recorder freed its space. Only the notes checked whose view it was.

**Fix.** The recorder makes the same check.

**Test.** `a_recorder_drops_no_fact_for_another_nodes_view` in `crates/lab/sim/tests/scripted/recovery.rs`.
