# W93: two false pages

**Found by** a model running the rules under Prometheus.

| Page | Cause | Fix |
|---|---|---|
| `KeybraidNoSupply`, for a link that yields | `increase` over 45 s has no two samples at the default interval of a minute | The last two scrapes count too |
| `KeybraidRefusals`, for one refused call | A node listed the pair for ten minutes | It lists a silent pair for twice the time between its refusals, and at least 30 s |

**Tests.** `examples/prometheus/alerts.test.yml`, and `a_pair_is_listed_until_it_is_served_is_revoked_or_stops_asking` in `crates/site/node/src/refused.rs`.
