# L604: a key within a site is acknowledged before the recovery node has its mask

**Found by** a model testing the core.

**How it showed.** The site was lost just after an enrolment, or while its line to the recovery node was cut. The slave got `catching_up` there for good.

**Cause.** Masks were sent once a second, and no reply or new wrap waited for the answer.

**Fix.** A call within the site waits until the slave's recovery node has stored the present mask, and a key keeps its earlier wrap until then. Masks go at once to a new recovery node. The site stores the answer, so a restart while that node is down refuses nothing.

**Test.** `no_key_within_a_site_is_acknowledged_until_its_recovery_node_has_the_mask` and `the_first_call_after_an_enrolment_is_served_and_outlives_its_site` and `a_key_is_wrapped_anew_only_for_a_recovery_node_that_has_the_mask` in `crates/lab/sim/tests/scripted/recovery/masks.rs`.

**Cost.** Such calls get `catching_up` until the recovery node has answered once, after an upgrade too. The record `Estate` gains a last field, which 0.3.0 ignores.

**If the recovery node loses its disk too,** the only other copy of the mask is the site's `mask.key`, which its bundle has. A third would be at a keeper or the recorder, from which the mask is meant to hide the key. So the slave gets 503, and has its key once the site is started or replaced: `a_key_waits_for_its_site_if_its_recovery_node_has_lost_the_mask`.
