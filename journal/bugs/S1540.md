# S1540: a slave's repeat is refused for good while its node's recorder is far away

**Found by** the fault search, in seeds 8796093022267 and 8796093022272, which `a_hundred_seeds_with_poor_lines_break_no_promise` runs. It came with the fix of [L1260](L1260.md).

**Cause.** A repeat waited 50 ms for evidence that the earlier reply was read, and then for the recorder's sync. If that took 140 to 170 ms, the two outlasted the call, and the recorder was not late enough to count as too far. Each next repeat did the same.

**Fix.** The wait for evidence takes only what the recorder leaves: 170 ms, less its round trip or its last sync, whichever is longer (`Session::time_to_spare`). So a repeat is served whenever a first call would be, and still waits for its entry's copy.

**What lost.** [A patch](../unfinished/S1540-repeat-leaves-at-its-deadline.patch), never run, let the repeat leave at its deadline without the copy. That is L1260 again. Writing the entry during the wait would record deliveries that the evidence then denies.

**Cost.** With a recorder over 120 ms away, a second request that overtakes the evidence more often gets a marked repeat in place of a 400.

**Test.** `a_slaves_repeat_is_served_however_far_the_recorder` in `crates/lab/sim/tests/scripted/trail.rs`.
