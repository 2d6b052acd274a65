# S3220: after a lost disk, keys are sent again at no more than 40 kB a second

**Known issue.** However much key the links hold, a backlog has one copy for that long. A million keys of 256 bits take 13 minutes, and 150 MB take longer than the default lifetime.

**Found by** a model testing backlogs, by reading. Another has since shown it in the simulator.

**Cause.** `MICROS_PER_BYTE` (`stock/sync/restoring.rs`) paces each stock's resending, so that it cannot hold up calls.

**A fix to try.** Pace it by acknowledgements, within the share that other background work has. On thin links it must give way instead: see [S60](S60.md).

**Test.** `keys_would_be_sent_again_as_fast_as_the_links_allow`, in `crates/lab/sim/tests/scripted/large_backlogs.rs`. There 800 kB take 20 s, although the links hold 5 MB.
