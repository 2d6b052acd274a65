# W380: a city's dashboard left out pairs that start in another city

**Found by** a model [testing areas](../reviews/cities.md) on 330 processes.

**How it showed.** With all its links cut, one site's key would last 30,219 s by the page, and 15,060 s by `status`. The site with least time had only slaves, and no forecast on the page.
While their city was cut off and all six pairs were refused, its page listed nobody as going without.

**Cause.** Only a master's node reports a pair, and the page asked only one city's nodes.

**Fix.** It also [asks the other cities' machines](../decisions/dashboard-by-city.md#pairs-from-other-cities), by turns, and keeps their pairs that end in the city or pass through it.

**Test.** `a_city_counts_the_pairs_that_come_from_another` in `crates/operator/dashboard/tests/server.rs`.
