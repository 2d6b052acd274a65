# S57: a busy site was never covered again by a machine with a slowish disk

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** One machine's syncs took 80 ms. The site was covered until a `replace`, and then not at all while it had 20 rekeys a second. It shows at 60 ms too.

**Cause.** A machine that is alone does not wait for its partner, so a commit may queue there behind another sync. Both were counted against the limit of 100 ms, which in step applies to one.

**Fix.** The lag is counted from the partner's last sync, but from no more than 100 ms after the commit.

**Cost.** A disk that is too slow is tried a little more readily.

**Test.** `a_busy_site_is_covered_again_by_a_machine_whose_syncs_are_slow_but_within_the_limit` in `crates/lab/sim/tests/scripted/standbys.rs`.
