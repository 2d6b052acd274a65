# W380: a city's dashboard leaves out pairs that start in another city

**Known issue.** A city's dashboard counts only pairs whose master is there, so its forecasts are too long and it does not show its slaves going without. `keybraid status` counts them all.

**Found by** a model [testing areas](../reviews/cities.md) on 330 processes.

**How it shows.** With all its links cut, one site's key would last 30,219 s by the page, and 15,060 s by `status`. The site with least time had only slaves, and no forecast on the page.
While their city was cut off and all six pairs were refused, its page listed nobody as going without.

**Cause.** Only a master's node reports a pair, and the page asks only one city's nodes.

**So far.** The forecasts, and the pairs of a chosen node or link, say what they count.

**Fix to try.** Have a destination report the demand of the stocks that end there.

**Test.** `a_city_would_count_the_pairs_that_come_from_another` in `crates/operator/dashboard/tests/server.rs`.
