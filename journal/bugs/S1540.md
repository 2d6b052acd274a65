# S1540: a slave's repeat is refused for good while its node's recorder is far away

**Found by** the fault search, in seed 8796093022267, which `a_hundred_seeds_with_poor_lines_break_no_promise` runs. It came with the fix of [L1260](L1260.md).

**Cause.** A repeat waits 50 ms for evidence, and then for the recorder's sync. With a round trip of about 140 to 170 ms those outlast the call, and the recorder is not late enough to count as too far. Each next repeat does the same.

**Fix to try.** [A patch](../unfinished/S1540-repeat-leaves-at-its-deadline.patch) lets a possible repeat leave at its deadline if the recorder is 75 ms away or more. It compiles, but neither its test nor the seed has been seen to pass.
