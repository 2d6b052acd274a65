# W470: a healthy start turned the headline amber for ten minutes

**Found by** the browser tests on busy cores, in 3 of about 90 starts. No release had it.

**How it showed.** With no fault, the dashboard and `status` warned that "1 kB of reserves were discarded in the last ten minutes".

**Cause.** A node that nobody can vouch for, as at a network's first start, gives up what it shelved before its witnesses answered. That is right, and it was under half a second of a link's key. But any discard was a warning.

**Fix.** The headline warns of a discard only if the link needs over five seconds to replace it. The history still records every one.

**Test.** `a_lost_reserve_is_a_warning_but_a_moments_key_is_not` in `crates/operator/dashboard/tests/overview.rs`.
