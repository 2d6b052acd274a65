# P3860: pairs that ask on one tick, beside a steady load, are shed as a surge

**Found by** a model testing [P3602](P3602.md)'s fix. It was in no release.

**How it showed.** A site with a standby had 2,000 steady rekeys a second, and 1,200 pairs that asked on one tick. In 7 of 16 bursts it refused 440 to 1,060 rekeys that it could have served in 100 ms.

**Cause.** For its first 50 ms a burst looks like the start of an overload, and the bound began from the steady rate.

**Fix.** A rise that ends within 0.2 s was a burst. For 10 minutes after one, a rise is a surge only once it has lasted that long. An overload must also last 0.5 s before its return is expected, so that one burst does not prepare the bound for the next. The tester's script then had refusals in the first of eight bursts only.

**Cost.** The first such burst in 10 minutes can still be shed in part, which is the price of P3602's fix ([P3606](P3606.md)). A site that has bursts meets a real overload as late as it did before that.

**Test.** `bursts_that_recur_on_top_of_a_steady_load_are_no_surge` in `crates/site/https/src/demand.rs`, which fails without the rule.
