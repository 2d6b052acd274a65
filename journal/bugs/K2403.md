# K2403: after a lost disk, a key gets the longest lifetime of any key between the same two nodes

**Known issue.** It takes a fall of `key_lifetime_s` while earlier keys wait.

**Found by** a model checking a record of clients, in [the last check of 0.5.0](../reviews/last-check-0.5.0.md).

**How it showed.** In two runs that changed lifetimes, 148 keys were still in a node's files after their own lifetime. With the lifetime lowered from 100 s to 5 s, a later key stayed for 683 s after a lost disk.

**Cause.** There were two. [K2530](K2530.md) added ten minutes, and is fixed. The other is that `Ledger::restore_terms` (`stock/ledger/terms.rs`) gives a key that comes back its stock's longest lifetime, since no record has the key's own. That key now stays for 104 s.

**A fix to try.** That of [K2441](K2441.md).

**Test.** `a_key_would_keep_its_own_lifetime_after_a_lost_disk_…`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`.
