# K4040: a key does not expire while its master's node waits to get it back

**Known issue.** After a lost disk there, a backlog can take the links long to send again. A key that ends meanwhile stays at its slave's node until its turn has come, or for ten minutes more at most, and its slave can collect it. It costs link key too.

**Found by** the fault search's check of each key's end, on seeds 4398046511552 and 4398086911264. The second was one of 1,500, and fails on 533d7285 too.

**Promise.** KEY18: an unread key waits for `key_lifetime_s`.

**Cause,** from traces of both. Only the source ends a key. With an empty disk it has only the IDs, and learns each age as the bytes come, the newest first. In the first seed, keys with a lifetime of 30 s came back 55 s old, and ended at once.

Seed 4398143911759 shows it with an old disk from before the pair had a stock. The source has the ID at 79.3 s, and ends the key 0.6 s after its bytes have come, at 103.3 s.

**A fix to try.** Have that source ask for the ages first, as one with an old disk does. That is one line, but it would end keys whose deeds it cannot yet believe, since their seals need the bytes. So it would skip the withdrawal that keeps a recovery node from giving such a key to a retry ([L623](L623.md)), and write no `expired` entry. Both must be mended first.

**Test.** `a_key_would_end_on_time_although_its_source_has_yet_to_get_it_back`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`.
