# L6: a slave that was down was taken to have moved on

**Found by** a model testing the delivery of keys. Two later replies, a minute apart and both unread, finished a key.

**Cause.** Replies that were only written counted as moving on, and so did any gap between them.

**Fix.** Only later keys that were read count, and at most 10 s of each gap. See [L4](L4.md).

**Cost.** A pair that rekeys once a minute keeps a key that was read under a token for seven minutes.

**Test.** `a_slave_that_was_down_for_a_minute_has_not_moved_on` in `crates/lab/sim/tests/scripted/delivery/repeats.rs`.
