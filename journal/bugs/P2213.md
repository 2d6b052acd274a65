# P2213: with slow disks, takeovers at several sites can be followed by a false shortage

If syncs take 50 ms or more and several sites on a pair's paths take over at once, the pair could get `shortage` for up to two seconds, although its links have key again.

**Found by** the fault search, in seeds 10996416278920 and 10996416282882 at `9f06c6ed`. Both have passed since their timing moved. So did 211 fresh seeds with such a drill and slow disks.

**How it shows.** In each seed, links that had just reopened declined the source's bookings with a level of 0, while they waited for their first grant.

| Seed | Declined at | Every link had its grant by | The source next shipped at |
|---|---|---|---|
| 10996416278920 | 7.69 and 7.72 s | 7.76 s | 8.48 s |
| 10996416282882 | 8.14 and 8.23 s | 8.29 s | 9.38 s |

**Cause,** from those traces and by reading. A link whose reserve is held up by witnesses or a slow sync counts only its working key, and its decline does not say that this will pass. The source believes that level for 5 s, or until the leader next reports. A leader that never reported the dip has no news when it ends.
[P8](P8.md)'s first fix covers only a link that is down.

**Fix.** [P3590](P3590.md) is the same bug, and has the fix and its cost. A call can still get `shortage` while the grant is under way, and for 100 ms more.

**Test.** `a_link_that_waited_for_its_first_grant_is_used_once_it_has_that` in `crates/lab/sim/tests/scripted/supply/hitches.rs` was expected to fail until then. Of its first ten moments, five had a shortage with syncs of 50 ms, for up to 0.65 s, and eight at 60 ms, for up to 1.85 s.
