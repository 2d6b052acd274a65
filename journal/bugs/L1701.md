# L1701: a key was lost if stopped copies at both of its ends offered it at once

**Found by** a model that tested the fix of [L78](L78.md) and had not written it. It has been shown only in virtual time, after a restore of both ends.

**Cause.** Each end named the key to the other, and each stored its ID as awaited. Neither then entered its own copy's bytes, since the ID was taken, and both gave up its range. The slave was refused for the 10 s that it asked.

**Fix.** A source does not await a key that it has itself just named. So only the destination waits, and the source ships it.

**Test.** `a_key_comes_back_if_both_ends_have_a_copy_whichever_is_heard_first` in `crates/lab/sim/tests/scripted/copies/many_leftovers.rs`.
