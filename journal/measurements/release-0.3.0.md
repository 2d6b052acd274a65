# The runs behind the figures of 0.3.0

Each section ran on a fresh 32-core AMD EPYC virtual machine with 128 GiB, with `cargo build --release`. Release 0.2.0 is `ece3a7b`. [`brief.py`](brief.py) prints a JSON report as one line.
[Performance](../../docs/performance.md) has the options that are left out here. These are all the runs, in order. The only violations were those in bold.

Only the runs of `dbf79991` have the fixes `6796255a` and `e1f16033`.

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

**The takeovers' misses were not traced.** The generator shares those 16 cores and runs the recording proxy, and it fell behind on 20,489 rekeys. The next section tries `--no-proxy` and 0.2.0.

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

## At `dbf79991`: takeovers, taking turns with 0.2.0

`keybraid drill takeovers --standbys --seed 7201 --head-start 15 --duration 45` ran on cores 0 to 15. The same with `--no-proxy` ran at the same time on cores 16 to 31, on the same disk.
Each asks for 135,000 rekeys and kills 12 active machines, from 10 to 43 s. The CPUs waited for the host's for **56**, 9 and 19 s with 0.2.0, and 20, 17 and 1 s with 0.3.0.

| Proxy | Release | Round | Missed | Refused, failed | Median, p99.9, longest (ms) | Takeovers | Cores: nodes, generator | Begun over 20 ms late | Sync (ms) | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| Yes | 0.2.0 | 1 | 4,018 | 60; 68 | 53; 889; 1,335 | 15 | 8.61, 1.71 | 4,225 | 11.2 | 0 |
| | | 2 | 10 | 0; 0 | 43; 115; 217 | 12 | 8.46, 1.67 | 50 | 9.0 | 0 |
| | | 3 | 1,117 | 29; 5 | 47; 300; 1,000 | 16 | 8.50, 1.73 | 2,004 | 9.7 | 0 |
| | 0.3.0 | 1 | 10,078 | 862; 4,373 | 52; 2,002; 2,567 | 15 | 8.91, 1.56 | 6,126 | 11.1 | **152** |
| | | 2 | 9,276 | 668; 660 | 48; 1,119; 1,505 | 19 | 8.81, 1.58 | 8,333 | 10.3 | 0 |
| | | 3 | 20 | 2; 0 | 27; 112; 254 | 12 | 7.80, 1.51 | 0 | 5.8 | 0 |
| No | 0.2.0 | 1 | 417 | 30; 0 | 54; 235; 403 | 12 | 8.82, 0.52 | 4,489 | 11.3 | 0 |
| | | 2 | 11 | 0; 0 | 44; 132; 231 | 12 | 8.76, 0.52 | 2,233 | 9.3 | 0 |
| | | 3 | 22 | 0; 0 | 47; 130; 282 | 12 | 8.75, 0.52 | 953 | 9.7 | 0 |
| | 0.3.0 | 1 | 846 | 47; 0 | 51; 319; 457 | 14 | 8.94, 0.48 | 1,412 | 11.0 | 0 |
| | | 2 | 973 | 108; 9 | 48; 318; 1,000 | 17 | 8.87, 0.49 | 1,418 | 10.7 | 0 |
| | | 3 | 5 | 0; 0 | 27; 98; 238 | 12 | 8.03, 0.45 | 405 | 5.8 | 0 |

Of the 152 violations, only the first was kept: a hang of 1.0 s that began at 1.8 s, before any kill. The kinds of the others are not known.

**Both releases miss in every run. A regression is possible, and these runs do not settle it.** 0.3.0 missed more in two rounds of three, and had 17 needless takeovers against 7.
But the ranges overlap, and the misses rise with the time of a sync, which drifted between runs. In round 1, where syncs were alike, 0.3.0 missed 2 to 2.5 times as many. Its one good round had the quickest syncs.

The drills with the proxy missed about eleven times as many in all, in either release. The two kinds never swapped cores.
