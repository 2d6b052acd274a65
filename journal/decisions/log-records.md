# One record for each commit, and packed pages

**Problem.** A key with a token had a record of its own, written at its issue and again as it was read. Its deed got another for its last 3 s. Each plain issue rewrote a page of 64 keys. A read key took 1.2 to 1.6 kB at each of four machines for a minute.
In a profile of `four-cores` with standbys and tokens, the ledger, its trees, the commits and the fold were about a quarter of the nodes' CPU. So storage alone could give 1.35 times the rate at most.

**Chosen.**

1. Pages hold tokens too. A commit has one **log** record, with a line for each key that has changed or gone, and no key bytes. A page is rewritten after 2 s or 8,192 lines ([2,048 with a standby](takeover-at-the-peak.md)), and at the next tick if a key has left it. Logs go as their pages are rewritten, so most never reach SQLite and none needs compaction (`ledger/storage.rs`).
2. Keys are found by a hash of their page's number. A page that is idle for 3 s is kept in its encoding, which it shares with the machine's copy of its disk (`entries.rs`, `packing.rs`).
3. Tokens are in 256 hash tables, so none takes long to grow (`by_call.rs`).
4. A pair's read keys are in one queue (`turns.rs`).
5. The deeds of keys that have ended share records (`endings.rs`).

No record is converted. A page has one more list at its end, which release 0.4.0 passes over, and until `finalise` no log is written and tokens keep their own records.
[`there_and_back.py`](../measurements/there_and_back.py) took a network of the real 0.4.0 up, back, up again and through `finalise`, with kills. All 223 keys were right at each of its six steps.

| Other option, none of them built | Why not |
|---|---|
| Logs that last as long as their keys | One slow key keeps a whole log, so they need compaction, and a standby must index them |
| A record of changes for each page in each commit | A hub with 32 stocks would write almost a record for each key again |
| A smaller `HeldKey`, with shared names and origins | About 240 bytes beside the disk's copy, and every user of a key changes |

## Figures

The host was saturated by builds, with 25 to 30 of its 32 cores busy, and the nodes got about two of their four. So the rates say little. Each row is **one** pair of runs, side by side, of `four-cores` with standbys and tokens, on tmpfs. None had a miss or a violation.

| Run | Rekeys a second | CPU for each, µs | All nodes' memory, MB |
|---|---|---|---|
| `a7ea154d`, then 1 and 2 without sharing, 15 s | 5,384; 5,358 | 236; 245 | 1,146; 1,000 |
| `a7ea154d`, then 1 to 5 without sharing, 76 s | 7,105; 7,802 | 233; 205 | 3,229; 2,198 |
| Release 0.4.0, then all, 90 s | 9,016; 10,202 | 231; 210 | 3,686; 2,192 |

The later builds have other changes too. So each change's own gain is given as its functions' share of all nodes' CPU, from one profile of about 4,000 samples each, taken once keys were ending.

| Share, % | Before | With 1 and 2 | With 1 to 5 |
|---|---|---|---|
| The copy of the disk in memory (1, 5) | 3.9 | 1.8 | 0.8 |
| Finding tokens (3) | 3.4 | 4.1 | 1.5 |
| Read keys (4) | 4.5 | 4.9 | about 2 |
| The fold's packs (5, and names with no allocation) | 7.0 | 6.8 | 4.9 |
| A standby's loading of pages | 5.5 | 6.1 | 4.3 |
| Packing and unpacking (2) | 0 | over 1.4 | 2.6 |

**Wrong guess.** The study's log gained 23%, but nothing loaded it, and no page was ever rewritten. The real one with packing gained no CPU that one short run could show. The time was in cache misses on the trees beside it.

**Memory.** Before sharing, each key added about 700 bytes at the master's machines, 400 at the slave's standby and 900 at the slave's active machine, which was also the recorder. That was 1,170 to 1,590 before. The figures are from the growth between 30 and 60 s, and assume an even rate. Sharing should take about 140 more from each, and was not measured so. **The target of 400 is not shown,** and no run lasted an hour.

## What is left

- A recorder still has a fact and a record for each key, about 500 bytes. Those are most of the fold's work.
- Each deed is sealed twice, at the issue and as the key is read.
- A key with a wrap, or of over 128 bytes, has its own record, and keeps its page unpacked.
- A look through every key, as `holdings` makes, unpacks them all for 3 s.
- The audit entries are most of what a standby is sent, each encoded twice.
- `Ledger` still has about 160 methods. The 56 that needed one part of it have moved to that part.

## Finer rules

[The manual](../../docs/architecture.md) of release 0.5.0 leaves these out.

A ledger stores its keys 64 to a page. What becomes of a key goes first in a commit's one log record ([`storage`](../../crates/site/core/src/stock/ledger/storage.rs)).
