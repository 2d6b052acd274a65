# L823: a site with no `mask.key` acknowledges keys that its recovery node cannot open

**Found by** a model following other models' leads.

**How it showed.** The site was lost, and the slave got `peer_unreachable`, and 400 once the site was retired.

**Cause.** Without a mask a wrap named no recovery node, and the key was issued all the same.

**Fix.** The rule of [L604](L604.md) refuses the call. A wrap under pads alone was rejected: a recorder that is also a keeper could make one up.

**Test.** `a_site_with_no_mask_acknowledges_no_key_that_a_recovery_node_would_need_it_for` in `crates/lab/sim/tests/scripted/recovery/masks.rs`.

**Cost.** Under the alarm `no-mask`, calls within the site for a slave with a recovery node get `catching_up`.
