# S3220: after a lost disk, keys are sent again at no more than 40 kB a second

**Known issue.** However much key the links hold, a backlog has one copy for that long. A million keys of 256 bits take 13 minutes, and 150 MB take longer than the default lifetime.

**Found by** a model testing backlogs, by reading. Another has since shown it in the simulator.

**Cause.** `MICROS_PER_BYTE` (`stock/sync/restoring.rs`) paces each stock's resending, so that it cannot hold up calls.

**Tried.** [A patch](../unfinished/S3220-half-the-paths-rate.patch) sends them at half the rate at which their paths make key. The test below then passes. But with 128,000 small keys, links of 2 Mbit/s and a line of 10 Mbit/s, another pair's rekey took over 200 ms, in `other_pairs_are_served_meanwhile_and_retries_get_their_keys`. So the pace must go by the line too.

**A fix to try.** Pace it by acknowledgements, within the share that other background work has. On thin links it must give way instead: see [S60](S60.md).

**Test.** `keys_would_be_sent_again_as_fast_as_the_links_allow`, in `crates/lab/sim/tests/scripted/large_backlogs.rs`. There 800 kB take 20 s, although the links hold 5 MB.
