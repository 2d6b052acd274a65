# Fresh seeds after 0.4.0

A model ran these. A seed is its range times 2⁴⁰, plus an offset. "All" is the ranges 0 to 5, 8 to 12, 20, 32, 37 and 52.

| Code | Ranges | Offsets from | Seeds | Failed |
|---|---|---|---|---|
| `9f06c6ed`, with no debug assertions | All: 1,200 of each, and 1,000 from range 20 on | 1,300,000,000 | 17,200 | 13 |
| `fe7a85ae`, before the commit order | 0, 5, 10, 11, 12 and 20: 100 of each | 1,400,000,000 | 600 | 0 |
| `20d50e58` with it, and with K2141's and T2142's second fixes | The same seeds | | 600 | 0 |
| `a11b3b03`, with W2144's fix | All: 220 of each | 1,500,000,000 | 3,300 | 1 |
| `2df4f5ee`, with the search's mend for seed 1458 | All: 400 or 500 of each | 1,600,000,000 | 6,100 | 5 |

That is 27,200 different seeds, and **not the 30,000 on one build** that the release needs.

| Seed | Shows | Cause | Now |
|---|---|---|---|
| 3299834884335, 8797393024230, 40683230228778, 5498858142900, 8797393027240 | A lost key | [L1490](../bugs/L1490.md): keys that were seen read crowded out one that was only closed on | Pass |
| 10996416278928, 9896904655010 | A finished key stays stored | [K2141](../bugs/K2141.md) | Pass |
| 2200323257699, 2200323259575, 2200323259718 | New keys for a retry, or a lost key | False alarms past the fault budget: [T2142](../bugs/T2142.md) | Pass |
| 8797393024317 | A pair gets no keys | [S88](../bugs/S88.md) | Open |
| 10996416278920, 10996416282882 | With slow disks, a pair is out for too long after every site loses a machine | [P2213](../bugs/P2213.md), as traced at `9f06c6ed` | Open. Both pass, since their timing has moved. |
| 10996616278876, on the last build | A bulk pair within a site gets no keys, with syncs of 50 ms and some lines of 150 ms | [S2212](../bugs/S2212.md) | Passes |
| 10996716277788 | Overlapping calls get their IDs out of order | [W2145](../bugs/W2145.md) | Passes, and has a script |
| 5499158138882, 40683530227714 | A read key stays stored | [K2146](../bugs/K2146.md) | Pass |
| 10996716280788 | A collected key stays stored | [W2210](../bugs/W2210.md), which is also a wrong answer | Passes |
| 9897204653026 | The same | A false alarm after a late takeover: [T2211](../bugs/T2211.md) | Passes |

Seed 1458, which the tests pin, failed since the search began its minute of moving on before a restored key was back. It now waits.

The seeds that the tests pin found one more wrong answer on the way, [W2144](../bugs/W2144.md). None of the 1,200 fresh runs on those builds did, although they left out the three ranges where it showed.
