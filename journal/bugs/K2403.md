# K2403: after a lost disk, a key got the longest lifetime of any key between the same two nodes

**Found by** a model checking a record of clients, in [the last check of 0.5.0](../reviews/last-check-0.5.0.md).

**How it showed.** In two runs that changed lifetimes, 148 keys were still in a node's files after their own lifetime. With the lifetime lowered from 100 s to 5 s, a later key stayed for 683 s after a lost disk.

**Cause.** There were two. [K2530](K2530.md) added ten minutes. And no record had a key's own lifetime, so one that came back got its stock's longest. That included the other node's own setting.

**Fix.** That of [K2441](K2441.md). A key comes back with its lifetime, and its deed has that too, in case the other end had yet to be told. A destination passes on only what the source has promised.

**Cost.** That of K2441. A key that was collected within 2 s of its issue is not worth a message. So if the source then loses its disk, the key has the longest lifetime since its bind, which is at most ten minutes earlier.

**Tests.** `a_key_keeps_its_own_lifetime_although_an_earlier_key_has_a_longer_one`, which was an expected failure before the fix, and the next, in `crates/lab/sim/tests/scripted/delivery/ages.rs`.
