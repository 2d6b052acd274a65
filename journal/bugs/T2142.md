# T2142: the judge took a destination for a holder of the master's token

**Found by** the fault search, in seed 2200323257699.

**How it showed.** A source and its recorder were restored together, and a retry got new keys. The judge failed that, since the destination still had its disk.

**Cause.** [T782](T782.md)'s stricter excuse wanted every node that knew the token to have lost its disk, and counted the destination. A token travels only in deeds, which go to the recorder and to keepers. The trace shows no packet to the destination that has it.
Two bad disks are past the fault budget, and a restored source cannot tell a forgotten token from a new one.

**Fix.** The excuse needs the source, its recorder and any keepers. Where the wire shows no recorder, it needs the destination as before. It is never given within the budget.

**A second false alarm,** in seed 2200323259718. A key within a node was lost with three disks: its source's, its recorder's, and that of a second copy of its keeper, which had the only deposit. The search watched no copy's disk for deposits, so it never saw that one go. It now does.

**Tests.** Both seeds are in `crates/lab/sim/tests/search.rs`. `new_keys_for_a_retry_are_excused_only_if_every_holder_has_lost_its_disk` in `crates/lab/check/src/safety/answers.rs`.
