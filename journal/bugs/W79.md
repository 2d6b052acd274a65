# W79: another application's move marked first replies as possible repeats

**Found by** a model testing the fix of [W71](W71.md), which caused it. Replies were marked while any move spread, and for as long as two operators' changes were in conflict.

**Cause.** A destination marked every key while its source knew of more moves than it did, whoever had moved.

**Fix.** Only a stock from which the source has promised a key to another home is affected. [W82](W82.md) has the present rule, and its cost.

**Test.** `another_applications_move_marks_no_key_…` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
