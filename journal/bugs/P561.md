# P561: a call is refused early when both of its sites change machine

**Known issue.** If the active machines of a pair's two sites fail silently within a moment of each other, a call can get `warming_up` although it could still have been served.

**Found by** the last check's fault search, in seeds 3298619884320, 9895689650976, 85010285 and 9895677650443. In the first two only two machines fail, so it is not [P8](P8.md).

**How it shows.** The source's successor has no key ready, and waits for the destination's. It refuses as that one first answers, 96 to 117 ms after the call came.
In the first seed, another call of the same pair is served 7 ms later.

**Cause.** `review_waits` gives a call up at once if the destination seems too far for key to come in time. Probably the new run's first measure of the round trip includes the other site's takeover. That was not confirmed.

**Fix to try.** Take no call for hopeless on the first measure of a session.

**Test.** `a_rekey_would_outlast_takeovers_at_both_ends` in `crates/lab/sim/tests/search.rs`.
