# L19: a jump of the clock emptied a quiet audit trail

**Found by** a model testing storage, which set a node's clock a month ahead for five seconds.

**Cause.** Retention went by the wall clock alone. It dropped only 16 blocks a fold, but a quiet trail has few.

**Fix.** The store counts its running time on the monotonic clock, and seals it with each block. A block goes by age only when the wall clock and the running time both say so.
One retention clock that may never run faster than the monotonic one was the first idea, but it would lag for good by every downtime, and by decades after one start in 1970.
A migration takes the node to have run from each entry until its last.

**Cost.** An entry outlives `[audit] days` by the downtime during its life, and one copied from a partner gets a whole life again. The limit on size is unchanged.

**Test.** `entries_go_only_when_the_wall_clock_and_the_running_time_agree`, in the store's `src/tests.rs`.
