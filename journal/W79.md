# W79: another application's move marked first replies as possible repeats

**Found by** a model testing the fix of [W71](W71.md), which caused it. Replies were marked while any move spread, and for as long as two operators' changes were in conflict.

**Cause.** A destination marked every key while its source knew of more moves than it did, whoever had moved.

**Fix.** The source's answer says how many moves it knew of when it last promised a key of this stock to another home. Only that is compared.

**Cost.** A node that has missed the move of one of its own slaves still marks that stock's other keys, once the slave has fetched one elsewhere.

**Test.** `another_applications_move_marks_no_key_…` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
