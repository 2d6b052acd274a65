# The fixes at the limits, beside 0.5.0

`3fa2b11f` and `c9a958e3` took turns three times on a 32-core virtual machine that ran nothing else. Both were release builds with 16 codegen units. Each run was `TERSE=1 figures.sh release_build second_build overload`.

**The host starved three of the six runs, two of them the newer build's.** `vcpu_wait_s` was 2.1, 1.6 and 79 for 0.5.0, and 2.7, 337 and 45 for the newer. A figure from a part with over 5 s stolen is in brackets, and shows nothing. So the first six rows rest on one run of the newer build.

| Case | 0.5.0 | Now |
|---|---|---|
| `steady`: missed; cores | 0; 4.68, 5.21, (5.40) | 0; 4.40, (5.24), (4.69) |
| With standbys and tokens: cores | 8.40, 8.15, (8.53) | 7.89, (9.27), (9.09) |
| Their p99, ms | 12, 11, (12) | **109**, (245), (120) |
| `four-cores`, a second | 23,299, 25,932, (23,515) | 27,602, (17,754), (23,421) |
| `takeovers`: missed | 702, 3,046, (13,294) | 0, (61,425), (61,181) |
| Faults at 70% of the peak: missed | 67,053, 2,893, (0) | 51, (63,265), (902) |
| `handshakes`: served a second | 1,039, 1,368, 1,111 | **938, 947, 635** |
| Calls that hung | 2,267, 2,355, 2,213 | 79, 28, 49 |
| `overload`: served, of capacity | 31%, 29%, 29% | 79%, 75%, (66%) |
| With standbys | 15%, 36%, 21% | 84%, 63%, (39%) |
| Their calls over 200 ms | 29,950, 9,906, 12,842 | 0, 937, (4,217) |
| Their critical rekeys missed | 118, 0, 0 | 0, 0, (52) |
| `reconnect`: calls that hung | 3,625, 5,686, 4,648 | 0, 0, (0) |
| Rekeys missed | 8,436, 9,293, 12,052 | 7,925, 6,553, (11,810) |

- `handshakes` still serves less than 0.5.0, about 0.7 times, though far fewer calls hang.
- The p99 with standbys was nine times as long in the one quiet run, with no miss. [Later runs](#the-p99-with-standbys) did not settle it.
- Both starved runs of `takeovers` collapsed, with 2,447 and 461 hung calls. 0.5.0's starved one hung 435.
- `50000-2-hops` overloads both builds, and served 4,718 against 6,382 and 6,484. No other case differed by more than its noise.

## Each suspect again

The table above is from before [bursts came first](../decisions/meeting-an-overload.md#bursts-come-first). The runs below are of quick release builds. Their cores were their own, but other work filled the host, and its speed drifted twofold.
**Most have the wrong baseline.** "Earlier" is a quick build from after the first round of fixes and before the work on speed, which I took for 0.5.0 until late. Only the figures that name 0.5.0 are of that release, and its build is more optimised than the others.

### The p99 with standbys

Tidewater with standbys and tokens ran for 10 s on 16 cores, once for each cell.

| | Earlier | Now |
|---|---|---|
| Half the load, in memory: p99, ms | 7.0 | 6.4 |
| Half the load, on the disk | 10.9 | 12.0 |
| The whole load, on a disk that others used | 129 | 168 |
| There, GB written in 8 s | 3.2 | 2.9 |

Two more pairs of runs were beside 0.5.0 itself, at half the load on the disk, while other work took 18 to 25 of the host's 32 cores. **The present build was worse in both:** its p99 was 323 and 207 ms against 168 and 86, and it missed 1,070 and 176 rekeys against 85 and none.
So it is as quick on a calm host, and may well bear a disturbed one worse. That is not traced, and the whole load was not run on a quiet disk. The simulator's p99 was 39.1 ms for each of `bc15efe4`, `908fcdf1` and `17320b8a`.

### `50000-2-hops`

Eight cores cannot carry it. So all that is served in time comes before the backlog passes 200 ms, which magnifies any change of speed.

| Served in time, a second | The baseline | Now |
|---|---|---|
| Beside the earlier build | 1,176; 1,500; 968 | 1,323; 1,609; 1,468 |
| Beside 0.5.0 | 961; 1,864; 1,540 | 739; 1,152; 1,304 |

Beside 0.5.0, 0.85 to 0.90 as many rekeys ended within their second. The kind of build may account for that, or [reusing locked pages in order](../decisions/creeping-memory.md#options) in part. It is not traced.

### Handshakes

`bench handshakes` ran for 4 s. Each figure is rekeys served in time, a second, of 3,000.

| The host | Earlier | Now |
|---|---|---|
| Keeps up: 12 cores | 2,999, with a p99 of 73 ms | 3,000, with 42 ms |
| Is a little short: 12 busy cores | 1,944; 1,929 | 1,435; 1,835 |
| Is short: 8 cores | 248; 149; 1,186; 1,776; 744 | 746; 967; 911; 1,941; 1,366 |
| The same, after the fixes of P4102 and P4103 | 299; 412; 85 | 118; 895; 175 |

On a far busier host, 0.5.0 served 20, 126 and 108, in turn with 62, 38 and 150. It hung 2,656 to 2,833 calls, against 1,015 to 1,633.
On the 12 busy cores `bc15efe4`, which lacks [P3603](../bugs/P3603.md)'s rule, served 1,543 and 1,454. On the 8, counting the wait for a core once gave 1,248, 547, 504, 1,628 and 1,481, and six times 1,165, 893, 1,030, 2,110 and 330. So twelve stays, and [P4000](../bugs/P4000.md) is open.

### Reconnection

`bench reconnect --capacity 10000` ran on 8 cores. Service was normal after 5.7 and 5.9 s on `bc15efe4`, and after 6.0 and 5.3 s on `533d7285` in turn with it. But the early rule of [P3606](../bugs/P3606.md) refused connected pairs in every run.

| Build | Connected pairs' misses | On a host so slow that the steady load filled the cores |
|---|---|---|
| Earlier | 0; 20 | 6,800; 4,082; 0 |
| `bc15efe4` | 0; 0; 0 | |
| A rise counts at once | 800; 148; 70; 17 | |
| No rise counts | 0; 1 | |
| A rise counts after 0.2 s | 0; 502 | |
| Now | 0 | 2,562; 7,662; 4,061; 459; 4,742 |

**So it is not shown that connected pairs are now spared.** A crowd's closes and first calls may also pass for a rise that lasts. Calls hung only on the slow host: 30 in one run of the earlier build, and 3 and 1,170 in two of the present one, whose generator was then up to 1.3 s behind.
In one pair of runs beside 0.5.0 itself, connected pairs missed 50 against 2,229, and no call hung against 7,693.
