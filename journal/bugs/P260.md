# P260: after a lost disk, pairs could get `shortage` for 1.3 s

If a node lost its disk just after its links had drawn from their devices, its pairs got `shortage` for over a second, although new link key came much sooner.

**Found by** `keys_that_were_read_are_not_sent_again_at_the_cost_of_new_ones`, when an unrelated change moved the draws.

**Cause.** A link that is filling after an outage has low floors and no ration, until it first holds 1.5 s of key. The devices' backlog took it past that mark for a moment, and the lost keys then took all of it.
So it was empty, and counted as short: it had a floor of 0.8 s, and began to ration.

**Fix.** A shipment that may take a link's last byte makes it count as filling again (`crates/site/core/src/policy/recovery.rs`). The last refusal of twenty runs came at 0.69 s, in place of 1.1 s or later.

**Cost.** In a true shortage, such a link shares less evenly for a second after that shipment. A network with guarantees sends lost keys as critical traffic, so it does not gain.

**Test.** `service_is_back_within_a_second_however_little_the_devices_hold` in `crates/lab/sim/tests/scripted/supply/recovery.rs`.
