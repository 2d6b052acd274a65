# K611: replacing a lost site brings its finished keys back to life

**Found by** a model testing the core.

**How it showed.** 100 keys were read at the recovery node. Once the site was replaced, about 70 were given out again there.

**Cause.** The site acknowledged the news of a reading whenever it did not hold the key, even while its pads were on their way back.

**Fix.** It acknowledges nothing while the key's presence is unknown, so the recovery node goes on repeating the news. It also keeps the news, and applies it before it serves or ships the key. Silence alone would leave 2 s in which the key is back and the news is not.

**Test.** `a_site_that_is_replaced_revives_no_key_that_was_finished_at_its_recovery_node` in `crates/lab/sim/tests/scripted/recovery/finished.rs`.

**Cost.** The pads still come back first, since only the key can check the claim.
