# K4223: after a lost disk, a key that nobody had dated starts its lifetime only when its bytes are back

**Known issue.** It takes a lost disk at the master's node within about 2 s of the issue, before the slave's node has been told the key's age. The key then lasts longer by the time that it takes to be sent again. It goes only to its own slave. One of the two seeds is within the fault budget.

**Found by** the fault search, and traced by a model.

**Promise.** KEY18: an unread key waits for `key_lifetime_s`.

| Seed | Lifetime | Issued | Its deed is back | Its bytes are back | The search fails it |
|---|---|---|---|---|---|
| 12094725605844 | 40 s | 10.0 s | 15.4 s | 25.1 s, once the link devices are up | 63.5 s |
| 4398144111516 | 30 s | 31.0 s | 31.7 s | 42.7 s | 70.5 s |

**Cause.** The source believes a deed only once it has the key's bytes, and dates the key then. In the first seed it says at 26.6 s that 38.5 s are left. In the second, the times only fit that. Unlike in [K4040](K4040.md), the key does not end as it comes back, since no node has its age.

**A fix to try.** Date such a key from the source's start, since it cannot have been issued later. It was not tried: it was found after the release's code was frozen.

**Test.** `a_seed_of_k4223_still_dates_a_key_from_its_return` in `crates/lab/sim/tests/search.rs`, expected to fail.
