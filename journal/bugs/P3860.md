# P3860: pairs that ask on one tick, beside a steady load, are shed as a surge

**Found by** a model testing [P3602](P3602.md)'s fix. It was in no release.

**How it showed.** A site with a standby had 2,000 steady rekeys a second, and 1,200 pairs that asked on one tick. In 7 of 16 bursts it refused 440 to 1,060 rekeys that it could have served in 100 ms.

**Cause.** For its first 50 ms a burst looks like the start of an overload, and the bound began from the steady rate.

**Fix.** A rise is a surge only once it has lasted 0.2 s. At first that held only for 10 minutes after a burst ([P3606](P3606.md)). An overload must also last 0.5 s before its return is expected, so that one burst does not prepare the bound for the next.

**Cost.** A real overload is met later.

**Test.** `bursts_on_top_of_a_steady_load_are_no_surge` in `crates/site/https/src/demand.rs`, which fails without the rule.
