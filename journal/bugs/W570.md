# W570: recovered applications were listed as going without

**Found by** a model following the steps for [a lost site](../../docs/recovery.md#a-site-is-lost).

**How it showed.** A dead site's applications rekeyed at their recovery node. `status` showed `recovered`, and yet said "west is down: its applications get no keys" and counted them all.

**Cause.** The overview counted every application that is enrolled at a site that is down.

**Fix.** It leaves out those that a recovery covers, unless their recovery node is down or has no usable link. If none is left, the site's routes are no longer shown as hurt, and no evacuation is advised.
An auditor is not given the applications, and so sees "Any unrecovered applications at west".

**Test.** `only_a_lost_sites_applications_that_no_recovery_node_serves_…` in `crates/operator/dashboard/tests/overview.rs`.
