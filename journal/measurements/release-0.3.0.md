# The runs behind the figures of 0.3.0

Each section ran on a fresh 32-core AMD EPYC virtual machine with 128 GiB, with `cargo build --release`. Release 0.2.0 is `ece3a7b`. [`brief.py`](brief.py) prints a JSON report as one line.
[Performance](../../docs/performance.md) has the options that are left out here. These are all the runs, in order. The only violations were the hangs in bold.

No run has the fixes `6796255a` and `e1f16033`, which came later.

## At `5da50bac`, taking turns with 0.2.0

Drills used seeds 7101 to 7103, and nothing ran beside them. In each round of 260 s the CPUs waited for the host's for 0.7, 13.8 and 0.7 s with 0.2.0, and **55**, 1.6 and 0.7 s with 0.3.0.
The builds took 1,536 and 1,051 s of CPU, and 120 and 194 s of wall time. The median node took about 30 and 36 MB.

| Tidewater | Release | Missed | Median (ms) | p99.9 | Nodes' cores |
|---|---|---|---|---|---|
| 8 cores, of 60,000 | 0.2.0 | 0; 751; 0 | 3.1, 4.5, 3.1 | 37, 330, 22 | 4.17, 4.59, 4.11 |
| | 0.3.0 | 0; 0; 0 | 2.8, 2.9, 3.3 | 28, 82, 19 | 3.98, 4.21, 4.61 |
| With standbys | 0.2.0 | 1,101; 3,533; 0 | 10.9, 19.1, 4.8 | 355, 702, 79 | 6.08, 5.88, 5.65 |
| | 0.3.0 | 0; 355; 1,603 | 6.9, 8.2, 12.1 | 98, 264, 479 | 5.96, 6.10, 6.34 |
| `--head-start 5 --duration 5`, of 15,000 | 0.2.0 | 0; 3; 0 | 4.6, 11.7, 4.3 | 50, 166, 22 | 5.25, 5.54, 5.32 |
| | 0.3.0 | 0; 0; 0 | 3.8, 7.6, 5.4 | 152, 134, 140 | 5.20, 5.66, 5.60 |
| 2 cores, of 30,000 | 0.2.0 | 3,663; 10,566; 2,148 | 118, 160, 99 | 414, 576, 387 | 1.70, 1.66, 1.68 |
| | 0.3.0 | 1,771; 4,195; 3,040 | 66, 89, 84 | 315, 564, 379 | 1.68, 1.67, 1.69 |
| 4 cores with standbys, of 30,000 | 0.2.0 | 4,482; 4,325; 2,393 | 90, 97, 77 | 502, 560, 455 | 3.40, 3.35, 3.35 |
| | 0.3.0 | 6,450; 7,754; 3,399 | 108, 117, 84 | 668, 653, 485 | 3.38, 3.41, 3.51 |
| `slow-sync`, of 24,000 | 0.2.0 | 0; 0; 0 | 32, 32, 32 | 60, 63, 67 | 3.83, 3.73, 4.05 |
| | 0.3.0 | 16,817; 0; 0 | 337, 32, 32 | 1,820, 73, 67 | 4.34, 4.37, 4.54 |

With standbys, 0.2.0 had a needless takeover in its first run on 8 cores and its first on 4. So had 0.3.0 in its first two on 4.

| `bench` | 0.2.0 | 0.3.0 |
|---|---|---|
| `four-cores`, rekeys/s | 24,318; 23,495; 33,491 | 27,317; 30,744; 22,735 |
| With standbys | 16,998; 15,418; 18,519 | 20,496; 20,861; 18,229 |
| `idempotent` | 801; 888; 920 | 1,066; 922; 951 |
| `overload`: its own capacity | 15,081; 16,000; 15,886 | 9,861; 17,121; 18,893 |
| Share served | 42%, 41%, 44% | 153% (of a capacity taken in the disturbed round), 32%, 34% |
| With standbys: capacity | 13,250; 11,130; 11,625 | 14,070; 15,750; 14,967 |
| Share served | 25%, 30%, 38% | 19%, 16%, 36% |
| Calls over 200 ms | 4.0%, 6.6%, 3.0% | 11.9%, 4.9%, 4.1% |
| Critical rekeys refused | 19, 96, 31 | 515, 365, 338 |

## At `75d27c3c`

The CPUs waited for the host's for at most 8 s in a run.

| Run | Beside it, on other cores | Result |
|---|---|---|
| `demo` on 2 cores, ten times | Five other demos, on the same disk | All passed. At 0.5% load the longest waits were 39, 23, 21, 24 and 30 ms. At 2% they were 171, 144, 151, 192 and 135. |
| `demo` on 8, twice | The same | Both passed, at 100% and 50%, with longest waits of 67 and 48 ms |
| `takeovers`, seed 7201 | The million applications | 12,477 missed, of which 225 were refused and 921 failed. Median 9.1 ms, p99.9 1,131, longest 1,850. 8.9 cores, 50 takeovers. **71 hangs**, from 25 s. |
| `steady`, seed 7202 | `crashes`, the report and the revocations, all in memory | No miss. Median 3.2 ms, p99.9 14.7, longest 46. 4.38 cores. |
| `crashes`, seed 7203 | `steady` and those others | No miss. Median 2.6 ms, p99.9 13.0, longest 164. 4.40 cores. |
| The trail after `steady` | | 30.1, 30.2, 29.2 and 30.1 bytes an entry at four nodes, in the blocks' bodies |
| A million applications | `takeovers` | `bundle` took 136 s. A change of the stream was 375 bytes. The longest rekey took 27 ms. A whole edition took 6.2 s of a node's CPU. |
| Revocations | `steady`, `crashes` | 0.19, 0.22, 0.21, 0.22 and 0.23 s. With two nodes out, 0.45, 0.37, 0.37, 0.39 and 0.38. Across a healed cut it held in 0.46 s, and none of 305 rekeys was served. |
| A month's report | `steady`, `crashes` | 6.52, 2.73 and 2.75 s |
| The hub, twice | Nothing | Connected to both: 371 and 726 missed, longest 274 and 327 ms. To one: 2,535 and 1,422 missed. |
| The upgrade, with `HEAD_START=20 SECONDS_OF_LOAD=50` | Nothing | 11,281 of 150,000 missed, all in six seconds running. 16 were marked as possible repeats. |
| The gateway, twice | Nothing | 20,000 of 20,000 in time. Medians 8.5 and 8.6 ms, longest 23 and 21. |

## At `d1162abe`

Real processes ran alone, and their CPUs waited for the host's for at most 5 s in a run.

| Run | Result |
|---|---|
| `takeovers`, seed 7201, to see whether its neighbour had caused the misses | It had not: 11,372 missed, of which 318 were refused and 59 failed, from 9 to 149 s. Median 8.8 ms, p99.9 593. 8.2 cores, 54 takeovers, and no sync over 9 ms. |
| `lost-site`, seed 7301 | No miss in 99,000. 2,007 were excused, of which the last was due 3.9 s after the loss. |
| `flat-out-2-hops`, `skip`, `shielded`, `large-keys`, `within-node`, `batches` | 22,886; 24,405; 35,583; 17,225; 12,225 and 561 rekeys/s |
| `handshakes` | 10,985 of 15,000 missed, on 10.1 cores. **7 hangs.** |

**The takeovers' misses were not traced.** The generator shares those 16 cores and runs the recording proxy, and it fell behind on 20,489 rekeys. Neither `--no-proxy` nor 0.2.0 was tried.

| Taking turns | 0.2.0 | 0.3.0 |
|---|---|---|
| `slow-sync`: missed | 210, 0, 0 | 0, 0, 0 |
| `overload --capacity 15000`: share served | 41%, 49%, 60% | 51%, 58%, 59% |
| `--standbys --capacity 12000` | 17%, 19%, 31% | 59%, 50%, 45% |
| Its calls over 200 ms | 6.7%, 6.0%, 4.6% | 3.8%, 5.2%, 5.7% |
| Its critical rekeys refused | 242, 528, 76 | 334, 544, 409 |

Thirteen simulations then ran at once, with a limit of 683 s, in which the CPUs waited for the host's for 441 s.

| `simulate` | Result |
|---|---|
| `shortage`, seeds 7321 to 7323 | 96,093, 98,339 and 98,768 shed, and none elsewhere. Worst pair of sites 84.8%, 86.2% and 84.8%. Normal after 4.0, 3.0 and 2.8 s. |
| 500 nodes for 60 s | 206 missed and 134 were excused. The median node sent 35 kB a second. |
| `saturation`: five seeds at `--load 1.268`, and two at 1.25 | None ended in time |
| 5,000 nodes, for 20 s and for 60 s | Stopped after 2,569 and 3,180 s of CPU, at 15 and 13 GB |
