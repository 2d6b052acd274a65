# L350: retiring a recovered site lost the keys between its applications

**Found by** [a test of lost sites](../reviews/lost-sites.md), on real processes.

**How it showed.** A site was destroyed and recovered. The operator evacuated it to the recovery node, and retired it. All 49 waiting keys between two of its applications then got 400.

**Cause.** The recovery node rebuilt each key from its wrap, and took it in as if the lost site had shipped it. Nothing is taken from a retired node.

**Fix.** A key that a node has rebuilt comes from that node itself.

**Test.** `retiring_a_recovered_site_loses_none_of_its_keys` in `crates/lab/sim/tests/scripted/recovery.rs`.
