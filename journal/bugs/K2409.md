# K2409: nine fixes did not hold while 0.4.0 ran beside 0.5.0

**Found by** a model that [reviewed the checks](../reviews/changed-checks-after-0.4.0.md) after 0.4.0.

**How it showed.** By reading. K664, K1093, K1114, W790, W1263, K1481, K733, A791 and L78 were mended only from `finalise` on, and a network could stay half upgraded for as long as its operator liked. Among them are one ID for two pairs, and shared masks.

**Cause.** Each needs a message, a record or a step of `finalise` that 0.4.0 could not read.

**Fix.** That state went with the support for running beside 0.4.0. A network of 0.5.0 has had its `finalise`, so all nine hold throughout its upgrade.

**What remains.** An older network that stops every machine serves with its old behaviour in these nine until `finalise`, which is the next line of that [runbook](../../docs/runbooks.md#from-before-050).

**Cost.** Such a network must go through 0.5.0, or take an outage.

**Test.** `machines_that_start_among_an_older_releases_write_nothing_until_it_is_finalised`, in `crates/keybraid/tests/processes/upgrade/waiting.rs`, on 0.4.0's data.
