# A full quota slows a pair, and never stops it

**Problem.** Only a collection empties a quota, and a full quota forbids the key that could be collected. [S627](../bugs/S627.md), [S661](../bugs/S661.md) and [S905](../bugs/S905.md) each exempted one more kind of key, and [S2568](../bugs/S2568.md), [S2594](../bugs/S2594.md) and [S2595](../bugs/S2595.md) found others. The fault search excused all of it.

**Rule** (`crates/site/core/src/stock/ledger/pairs/overdraft.rs`). A pair that has been refused for 10 s may overdraw by one batch, and again after each pause. Once its slave has been sent an overdrawn key, the pair's earlier keys count neither in its quota nor against its 256 keys at the master's bound. It is all in memory, so a restart costs another 10 s. `Gateway::relieve` and the search's excuse are deleted.

The pause after a batch of n keys is the longest of these. A quota counts as at least 1,024 here.

| When | Pause | With defaults, and n = 128 |
|---|---|---|
| Always | 10 s | |
| The pair awaits two quotas | n in two quotas of a lifetime | 23 s, after 13 minutes of overdrawing |
| Its master holds 15 quotas | n in five quotas of a lifetime, times its refused pairs | 111 s for 12 pairs, after about 5 minutes |

So a pair holds about four quotas at most, and a master twenty, besides one batch for each pair. In the long run a dead pair spends two quotas of link key in a lifetime, where it spent one. With defaults and keys of 256 bits that is 1.4 kbit/s. A pair that takes one key a call spends 26 bit/s by overdrawing, and up to 138 such pairs never wait over 10 s.

**Cost.** In the last row, service may return later than 30 s after a fault. That is the price of the bound on memory.

Only the chosen rule was built, so the others have no figures.

| Option | Verdict |
|---|---|
| A hard ceiling at twice the bound | It brings the same stop back after a longer outage |
| One batch every 10 s, with no limit | 46,080 keys an hour for each dead pair, so a master's memory grows with its pairs |
| One budget for a master, first come first served | Its dead pairs would take the turns of one that has recovered |
| Ending the oldest keys to make room | A master may have had them |
| Never counting passed keys at the master's bound | A master that abandons most of its keys would have no bound |

**Checks that changed.** `a_master_that_lost_its_replies_gets_keys_again_once_they_expire` now demands keys within 15 s. `keys_that_count_after_they_have_expired_are_caught` relied on the excuse to run until keys expired, so its master now loses replies for that long.
