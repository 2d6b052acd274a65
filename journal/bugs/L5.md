# L5: one pair's rekeys finished another pair's key

**Found by** a model testing the delivery of keys. After a session between two machines ended, a quiet pair lost a key.

**Cause.** A report on many pairs' keys was filed under the first key's pair.

**Fix.** Each key is filed under its own pair, and only once it has been read. See [L4](L4.md).

**Test.** `one_pairs_rekeys_finish_no_other_pairs_key` in `crates/lab/sim/tests/scripted/delivery/repeats.rs`.
