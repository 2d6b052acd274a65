# Creeping memory

**Problem.** Active machines [gained 0.1 to 0.2 MB a second](engine-work.md#memory) under a steady load.

**Outcome.** That was the links' reserves filling, and it stops when they are full. A slower creep lay beneath it, in the allocator, wherever memory is [locked](keys-in-an-hsm.md#locked-memory).
`MALLOC_CONF=dirty_decay_ms:0` removes most of that, for 3% to 9% of the peak rate. A node that has locked its memory makes that setting itself.

## How it was found

Two sites and two relays served 1,000 rekeys a second for 35 minutes, on an overloaded machine. Figures are anonymous resident MB.

| | 30 s | 211 s, as the reserves became full | 937 s | 2,080 s |
|---|---|---|---|---|
| A relay | 22 | 59 | 59 | 59 |
| The source | 33 | 71 | 75 | 80 |
| The source, with standbys and tokens | 47 | 134 | 150 | 170 |
| Its standby | 38 | 98 | 113 | 127 |

jemalloc's records of its extents were read from two copies of that standby's memory, 13 minutes apart. Pages in use went from 78 to 79 MB, and free but resident ones from 33 to 43. So no object leaks.
The allocator reuses pages that were freed in the last 10 s before older ones, wherever they lie, and the two kinds do not merge. It expects to have given the older ones back, and locked ones cannot be.

**Wrong guess:** that the engine moves between threads, and fills each one's arena in turn. All the growth was in one arena.

## Options

The same network, with standbys and tokens, at 4,000 rekeys a second. Each ran once, all at once, on a starved host. Nothing was missed.

| MB at 135 s and at 450 s | The source | Its standby | The destination | Nodes' cores |
|---|---|---|---|---|
| As it was | 250, 297 | 202, 233 | 298, 324 | 2.66 |
| `dirty_decay_ms` of 0 | 217, 222 | 173, 184 | 290, 295 | 2.76 |
| Of -1, so that no page is ever given back | 234, 263 | 189, 212 | 299, 313 | 2.71 |
| Memory not locked | 209, 208 | 159, 155 | 258, 262 | 2.72 |

At 1,000 a second, from 181 to 814 s, the source gained 7.8 MB as it was and 1.0 with 0, and its standby 5.8 and 1.8.

With 0, each freed extent costs a call of `madvise` that fails. In pairs of 6 s that ran at once, `four-cores` gave 0.91 to 0.97 of the rate, or 0.94 to 1.00 with standbys and tokens, and `large-keys` 0.86 and 0.88.
The host starved four of those five rounds. The quiet one gave 0.94 and 1.00.

0 is the better choice for a node whose memory is locked, since the creep showed no end and locked memory cannot be swapped out. The proxy and the tunnel agent were not measured.
Extent hooks that skip the failing call should win the rate back, and a short delay might. Neither was tried. No run lasted an hour.
