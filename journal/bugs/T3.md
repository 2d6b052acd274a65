# T3: `check` passed damaged histories, and `load` passed on an earlier run's keys

**Found by** a model testing files and first use.

| Cause | Fix | Test |
|---|---|---|
| `check` compared only the total of rows, so missing pairs and copied rows passed | Each pair's rows must be those of its schedule | `each_pair_must_have_just_the_rekeys_of_its_schedule` |
| A key counted as expired if the run ended after its lifetime | Only if outages kept its slave from it for all of that time | `an_uncollected_key_may_expire_only_while_its_slave_is_kept_from_it`, which replaces one that asserted the excuse |
| `load --idempotent` named its calls 1, 2 and so on | Each run adds a random name | `the_histories_of_two_generators_are_checked_together` |

**Cost.** A history from a longer run than the scenario's now needs that run's `--duration`.
