# P561: a call is refused early when both of its sites change machine

**Found by** the last check's fault search, in seeds 3298619884320, 9895689650976, 85010285 and 9895677650443. In the first two only two machines fail, so it is not [P8](P8.md).

**How it shows.** The source's successor has no key ready, and waits for the destination's. It refuses as that one first answers, 96 to 117 ms after the call came.
In the first seed, another call of the same pair is served 7 ms later.

**Cause.** `review_waits` gives a call up at once if the destination seems too far for key to come in time. Probably the new run's first measure of the round trip includes the other site's takeover. That was not confirmed.

**Fix.** That of [S797](S797.md): a new run takes no near stock for far on its first measures. All four seeds then pass.

**Test.** `the_seeds_of_p561_pass` in `crates/lab/sim/tests/search.rs`.
