# Release 0.6.0 beside 0.5.0

As release builds, the two are level in CPU and peak rates. The package takes 0.76 of the CPU of 0.5.0's release build, and has 1.22 to 1.35 times its peak rates. **The targets for CPU, `four-cores`, overload and takeovers at the peak are missed.**

**The host disturbed the first pair of runs.** It starved 0.6.0's `release_build` and 0.5.0's `busy_hub`, and was slower throughout. So those parts rest on two pairs, short of three. `second_build` and `overload` were never starved.

## Worse than 0.5.0

None of these is traced.

- **`overload` is erratic.** It served 64%, 69% and 26% of capacity, against 37%, 45% and 46%. It missed 415, 0 and 589 critical rekeys, against none, and its p99 was 278 to 1,070 ms against 112 to 156. The worst run was on a quiet host. With standbys its p99 was also longer.
- **`handshakes`** served 0.66 and 0.58 as many in the quiet pairs, and 1.08 in the first, though with busier neighbours. No call hung ([P4000](../bugs/P4000.md)).
- `50000-2-hops`, which overloads both, served 0.92 and 0.82 as many, and `large-keys` 0.95 and 0.94. `four` had 0.99 and 0.97, and `within-node` 1.02 and 0.87.
- In the quiet pairs `batches` took 13% and 11% more CPU, `slow-sync` 19% and 4%, and most flat-out cases up to 8%.
- In the starved part, `takeovers` missed 37,618 rekeys and hung 119 calls, and the faults at the peak missed 75,923. Just before, with half as much stolen, 0.5.0 missed 9,135 and 30,434. That ranks nothing, but see [S11](../bugs/S11.md).

No run reported a violation other than hangs.

## Method

0.5.0 is `3fa2b11f` and 0.6.0 is `2625e43e`, both as release builds. The *package* is `2625e43e` as `packaging/build.sh` builds it, guided by a profile. Later commits, which were not measured, change the ration of a link that carries second copies, the history of a killed run, and a line of advice.

One virtual machine with 32 AMD EPYC cores and 128 GiB ran nothing else, though its host had other tenants. The two commits took turns, three times, with no warm-up. After `figures.sh build` in each checkout, and `figures.sh build_package` in the newer, each run was the newer's script:

    TERSE=1 figures.sh release_build second_build overload busy_hub

[figures.sh](figures.sh) gives each case's cores and length.

- `steady` is Tidewater on the disk, and `standbys` the same with standbys and tokens. Their links had a head start of 22 s. `takeovers` also uses the disk. The rest run in memory.
- `four` is `four-cores`, and `tokens` the same with standbys and tokens. `flat-out` is `flat-out-2-hops`, and `one` is `one-client-2-hops`.
- Most cases last 2 to 10 s, beside others on other cores, so only a large change shows.
- Each program brings its own load generator and checker, so the package's build speeds those up too. 0.6.0's refused callers pause while an overload lasts, so the cases that refuse calls do not compare the nodes alone.
- The package ran in `second_build`, with partly other neighbours than the release builds had, and without its unit's `MALLOC_CONF`. So `aligned`, `cold`, `handshakes` and `slow-sync` ran beside the package's cases on 0.6.0, and **with no such neighbours on 0.5.0**, which favours 0.5.0.
- Not run: 0.4.0, 0.5.0's package, `two-cores`, `crashes`, `do-nothing`, `near-capacity`, `overload-kill` and `storm`, nor anything on separate machines.

## Every run

### Waiting for the host

`vcpu_wait_s` is how long the machine's CPUs waited for the host's, as the host measured it. Each part's figure is the time stolen, as the machine saw it. Over 5,000 ms, a part is starved and shows nothing.

|  | 0.5.0, 1 | 0.6.0, 1 | 0.5.0, 2 | 0.6.0, 2 | 0.5.0, 3 | 0.6.0, 3 |
|---|---|---|---|---|---|---|
| Wall time, s | 240 | 270 | 233 | 268 | 233 | 269 |
| `vcpu_wait_s` | 12.02 | 7.49 | 0.26 | 0.36 | 0.26 | 0.32 |
| `release_build`, ms | 3,790 | 7,270 | 170 | 190 | 170 | 180 |
| `second_build`, ms | 40 | 180 | 30 | 120 | 40 | 90 |
| `overload`, ms | 2,460 | 40 | 40 | 40 | 30 | 30 |
| `busy_hub`, ms | 5,720 | 10 | 20 | 10 | 20 | 20 |

### Release builds

A cell is rekeys a second / missed / median ms / p99 ms / the nodes' cores, and then any violations.

| Case | 0.5.0, 1 | 0.6.0, 1 | 0.5.0, 2 | 0.6.0, 2 | 0.5.0, 3 | 0.6.0, 3 |
|---|---|---|---|---|---|---|
| `50000-2-hops` | 6674 / 86652 / 714 / 1036 / 4.39 | 4629 / 90742 / 748 / 1035 / 4.21 | 28046 / 43907 / 182 / 365 / 4.43 | 25708 / 48585 / 196 / 325 / 4.51 | 15438 / 69123 / 279 / 426 / 4.47 | 12600 / 74799 / 310 / 498 / 4.49 |
| `batches` | 432 / 0 / 8.57 / 20 / 2.03 | 464 / 0 / 7.95 / 17 / 2.34 | 549 / 0 / 6.65 / 15 / 1.97 | 526 / 0 / 7.06 / 15 / 2.22 | 550 / 0 / 6.7 / 14 / 2.03 | 562 / 0 / 6.78 / 13 / 2.25 |
| `flat-out-4-hops` | 23704 / 0 / 9.97 / 26 / 4.10 | 25788 / 0 / 9.24 / 20 / 4.24 | 33256 / 0 / 7.09 / 17 / 4.12 | 37184 / 0 / 6.42 / 16 / 4.33 | 33402 / 0 / 6.99 / 19 / 4.09 | 34892 / 0 / 6.88 / 16 / 4.40 |
| `flat-out` | 30378 / 0 / 7.75 / 19 / 4.56 | 32549 / 0 / 7.39 / 15 / 4.56 | 39422 / 0 / 5.93 / 15 / 4.22 | 40807 / 0 / 5.96 / 12 / 4.57 | 36060 / 0 / 6.56 / 15 / 4.33 | 39003 / 0 / 6.2 / 12 / 4.51 |
| `four` | 25444 / 0 / 9.46 / 20 / 3.19 | 24498 / 0 / 9.62 / 22 / 3.16 | 30582 / 0 / 7.91 / 16 / 3.06 | 30408 / 0 / 8.04 / 16 / 3.22 | 30151 / 0 / 7.99 / 17 / 3.11 | 29317 / 0 / 8.28 / 17 / 3.23 |
| `idempotent` | 1140 / 0 / 1.42 / 12 / 1.42 | 1154 / 0 / 1.33 / 10 / 1.36 | 1298 / 0 / 1.2 / 10 / 1.30 | 1317 / 0 / 1.23 / 8 / 1.37 | 1352 / 0 / 1.2 / 9 / 1.35 | 1234 / 0 / 1.29 / 9 / 1.35 |
| `large-keys` | 17180 / 0 / 14.4 / 28 / 4.11 | 17038 / 0 / 14.6 / 25 / 4.19 | 22275 / 0 / 11.1 / 22 / 4.14 | 21084 / 0 / 11.8 / 21 / 4.31 | 22694 / 0 / 10.8 / 21 / 4.15 | 21373 / 0 / 11.6 / 20 / 4.32 |
| `odd-size` | 1237 / 0 / 1.35 / 8 / 1.47 | 1168 / 0 / 1.34 / 9 / 1.34 | 1346 / 0 / 1.2 / 9 / 1.38 | 1604 / 0 / 1.06 / 6 / 1.37 | 1442 / 0 / 1.14 / 8 / 1.39 | 1476 / 0 / 1.13 / 8 / 1.37 |
| `one-client-4-hops` | 550 / 0 / 1.18 / 11 / 1.21 | 542 / 0 / 1.27 / 10 / 1.22 | 766 / 0 / 0.938 / 8 / 1.14 | 715 / 0 / 0.999 / 9 / 1.17 | 710 / 0 / 0.972 / 9 / 1.12 | 732 / 0 / 0.972 / 9 / 1.18 |
| `one` | 676 / 0 / 1.27 / 8 / 0.93 | 696 / 0 / 1.24 / 6 / 0.95 | 946 / 0 / 0.908 / 4 / 0.89 | 974 / 0 / 0.891 / 4 / 0.91 | 940 / 0 / 0.9 / 5 / 0.86 | 940 / 0 / 0.939 / 4 / 0.94 |
| `shielded` | 25863 / 0 / 9.52 / 17 / 3.71 | 27454 / 0 / 8.85 / 17 / 3.79 | 32604 / 0 / 7.5 / 14 / 3.70 | 32754 / 0 / 7.48 / 14 / 3.92 | 31471 / 0 / 7.74 / 14 / 3.73 | 31463 / 0 / 7.74 / 15 / 3.88 |
| `skip` | 23178 / 0 / 10.4 / 21 / 3.78 | 24744 / 0 / 9.65 / 20 / 3.84 | 31799 / 0 / 7.35 / 16 / 3.74 | 34150 / 0 / 6.97 / 16 / 3.82 | 31122 / 0 / 7.58 / 18 / 3.66 | 30531 / 0 / 7.79 / 17 / 3.90 |
| `standbys` | 3000 / 0 / 6.17 / 12 / 8.71 | 3000 / 0 / 5.23 / 11 / 7.67 | 3000 / 0 / 4.54 / 16 / 6.72 | 3000 / 0 / 4.15 / 8 / 6.53 | 3000 / 0 / 4.62 / 9 / 6.84 | 3000 / 0 / 4.27 / 8 / 6.63 |
| `steady` | 3000 / 0 / 4.29 / 10 / 4.94 | 3000 / 0 / 4.07 / 9 / 4.67 | 3000 / 0 / 3.18 / 6 / 3.98 | 3000 / 0 / 3.14 / 6 / 3.94 | 3000 / 0 / 3.18 / 6 / 4.02 | 3000 / 0 / 3.09 / 6 / 3.97 |
| `takeovers` | 2723 / 9135 / 9.15 / 1033 / 7.66, hang: 3 | 1860 / 37618 / 9.25 / 1670 / 6.89, hang: 119 | 3000 / 0 / 4.71 / 19 / 6.20 | 3000 / 0 / 4 / 13 / 5.35 | 3000 / 2 / 4.88 / 30 / 6.28 | 3000 / 0 / 4.12 / 16 / 5.53 |
| `tokens` | 18964 / 0 / 12.1 / 31 / 3.14 | 19024 / 0 / 12.3 / 31 / 3.03 | 22672 / 0 / 10.1 / 27 / 3.10 | 22904 / 0 / 10.2 / 27 / 3.27 | 22710 / 0 / 10 / 28 / 3.06 | 23808 / 0 / 9.75 / 24 / 3.27 |
| `two-clients` | 950 / 0 / 1.68 / 10 / 1.37 | 1052 / 0 / 1.49 / 10 / 1.37 | 1310 / 0 / 1.23 / 9 / 1.37 | 1486 / 0 / 1.14 / 7 / 1.40 | 1372 / 0 / 1.15 / 10 / 1.35 | 1480 / 0 / 1.14 / 7 / 1.40 |
| `two-sizes` | 1170 / 0 / 1.38 / 9 / 1.42 | 1145 / 0 / 1.41 / 9 / 1.39 | 1438 / 0 / 1.16 / 8 / 1.42 | 1568 / 0 / 1.07 / 8 / 1.37 | 1464 / 0 / 1.11 / 9 / 1.40 | 1612 / 0 / 1.07 / 5 / 1.40 |
| `within-node` | 12576 / 0 / 20.1 / 35 / 3.35 | 14302 / 0 / 17.2 / 34 / 3.37 | 17398 / 0 / 14.1 / 26 / 3.32 | 17732 / 0 / 13.9 / 27 / 3.36 | 17778 / 0 / 13.9 / 26 / 3.30 | 15495 / 0 / 16 / 32 / 3.44 |
| `aligned` | 3000 / 0 / 3.15 / 101 / 4.29 | 3000 / 0 / 2.73 / 80 / 3.71 | 3000 / 0 / 2.61 / 73 / 3.48 | 3000 / 0 / 2.64 / 73 / 3.58 | 3000 / 0 / 2.64 / 66 / 3.52 | 3000 / 0 / 2.82 / 110 / 3.85 |
| `cold` | 3000 / 0 / 2.85 / 30 / 5.22 | 3000 / 0 / 2.53 / 19 / 4.84 | 3000 / 0 / 2.42 / 14 / 4.68 | 3000 / 0 / 2.44 / 20 / 4.72 | 3000 / 0 / 2.36 / 14 / 4.54 | 3000 / 0 / 2.49 / 23 / 4.82 |
| `handshakes` | 1201 / 7197 / 513 / 1483 / 5.34, hang: 2088 | 1298 / 6809 / 147 / 1164 / 5.09 | 1968 / 4128 / 74.5 / 1371 / 5.36, hang: 1606 | 1305 / 6779 / 145 / 1035 / 5.20 | 1946 / 4214 / 77 / 1066 / 5.41, hang: 1426 | 1119 / 7523 / 174 / 1175 / 5.03 |
| `slow-sync` | 3000 / 0 / 25.6 / 52 / 5.96 | 3000 / 0 / 24.7 / 44 / 5.24 | 3000 / 0 / 24.1 / 40 / 4.59 | 3000 / 0 / 24.8 / 44 / 5.45 | 3000 / 0 / 24.4 / 41 / 5.03 | 3000 / 0 / 24.6 / 43 / 5.24 |
| `overload-standbys` | 5217 / 141395 / 14.4 / 219 / 1.87 | 9591 / 138457 / 42.6 / 273 / 1.93 | 7724 / 153313 / 17 / 221 / 1.88 | 8917 / 148388 / 36.9 / 355 / 1.92 | 8334 / 156518 / 17.1 / 177 / 1.88 | 8122 / 156890 / 13.1 / 375 / 1.91 |
| `overload` | 7003 / 141592 / 20.6 / 138 / 1.82 | 10836 / 133894 / 61.6 / 480 / 1.82 | 9958 / 166705 / 19.9 / 112 / 1.78 | 11328 / 131114 / 55.6 / 278 / 1.82 | 9532 / 157156 / 18.5 / 156 / 1.78 | 7351 / 184053 / 172 / 1070 / 1.86 |
| `reconnect` | 5528 / 9434 / 6.16 / 1050 / 1.79, hang: 3643 | 5763 / 4744 / 3.93 / 1000 / 1.73 | 5632 / 7356 / 3.88 / 1300 / 1.77, hang: 3901 | 5792 / 4168 / 3.78 / 1000 / 1.74 | 5678 / 6437 / 3.88 / 1132 / 1.74, hang: 3622 | 5801 / 3988 / 3.66 / 1000 / 1.73 |
| `hub-2` | 14003 / 16 / 19.9 / 109 / 8.82 | 14007 / 0 / 5.45 / 27 / 7.32 | 14007 / 0 / 4.59 / 34 / 7.69 | 14007 / 0 / 4.53 / 26 / 7.18 | 14007 / 0 / 5.06 / 26 / 7.55 | 14007 / 0 / 4.96 / 35 / 7.48 |

### The package

| Case | 0.6.0, 1 | 0.6.0, 2 | 0.6.0, 3 |
|---|---|---|---|
| `flat-out` | 41673 / 0 / 5.63 / 13 / 4.52 | 51126 / 0 / 4.51 / 11 / 4.54 | 50512 / 0 / 4.6 / 11 / 4.51 |
| `four` | 30618 / 0 / 7.78 / 17 / 2.99 | 34286 / 0 / 7.14 / 14 / 3.18 | 41151 / 0 / 5.82 / 14 / 3.09 |
| `one` | 1149 / 0 / 0.745 / 4 / 0.83 | 1242 / 0 / 0.69 / 4 / 0.82 | 1176 / 0 / 0.716 / 3 / 0.83 |
| `standbys` | 3000 / 0 / 3.81 / 7 / 5.18 | 3000 / 0 / 3.79 / 7 / 5.23 | 3000 / 0 / 3.71 / 7 / 5.14 |
| `steady` | 3000 / 0 / 2.85 / 5 / 3.19 | 3000 / 0 / 2.71 / 5 / 2.96 | 3000 / 0 / 2.77 / 5 / 3.11 |
| `tokens` | 24388 / 0 / 9.5 / 25 / 3.20 | 28589 / 0 / 8.23 / 21 / 3.32 | 26769 / 0 / 8.78 / 23 / 3.27 |

### Overload

A cell is the share of the capacity that was served / slow calls / critical rekeys missed. `reconnect` reports no share.

| Case | 0.5.0, 1 | 0.6.0, 1 | 0.5.0, 2 | 0.6.0, 2 | 0.5.0, 3 | 0.6.0, 3 |
|---|---|---|---|---|---|---|
| `overload` | 37% of 16927 / 0 / 0 | 64% of 19380 / 777 / 415 | 45% of 21302 / 0 / 0 | 69% of 19550 / 0 / 0 | 46% of 20196 / 0 / 0 | 26% of 20606 / 254 / 589 |
| `overload-standbys` | 22% of 15484 / 12405 / 57 | 55% of 18744 / 11 / 0 | 37% of 18440 / 8521 / 0 | 48% of 19002 / 1367 / 0 | 39% of 19188 / 8607 / 0 | 39% of 19044 / 3749 / 0 |
| `reconnect` | 0% of 17225 / 7295 / 241 | 0% of 19715 / 5296 / 169 | 0% of 20475 / 7005 / 225 | 0% of 20895 / 3593 / 134 | 0% of 19398 / 6689 / 218 | 0% of 20533 / 3456 / 142 |

### Takeovers at 70% of the peak rate

A cell is missed / refused / the longest wait in ms. Each fault lasts a second, and *back* is the next five.

|  | 0.5.0, 1 | 0.6.0, 1 | 0.5.0, 2 | 0.6.0, 2 | 0.5.0, 3 | 0.6.0, 3 |
|---|---|---|---|---|---|---|
| Capacity, rekeys/s | 22794 | 26113 | 31128 | 31930 | 31160 | 29738 |
| Rekeys | 414878 | 475261 | 566546 | 581148 | 567139 | 541240 |
| All | 30434/10307/469 | 75923/401/607 | 8338/5569/289 | 202/0/222 | 2529/277/275 | 372/32/251 |
| Until the first fault | 0/0/83 | 0/0/47 | 0/0/47 | 0/0/60 | 0/0/60 | 0/0/64 |
| Kill a | 265/0/232 | 0/0/177 | 2/2/194 | 0/0/161 | 0/0/195 | 0/0/178 |
| Back | 0/0/97 | 0/0/83 | 0/0/66 | 0/0/98 | 0/0/70 | 0/0/58 |
| Kill b | 4152/2935/306 | 11/0/209 | 20/0/228 | 0/0/171 | 0/0/196 | 32/32/175 |
| Back | 0/0/143 | 0/0/114 | 0/0/67 | 0/0/122 | 112/0/228 | 0/0/59 |
| Pause a | 9678/6224/433 | 3/0/201 | 2258/0/289 | 78/0/210 | 2417/277/275 | 39/0/225 |
| Back | 524/415/210 | 0/0/144 | 0/0/91 | 6/0/203 | 0/0/113 | 0/0/155 |
| Pause b | 10836/178/469 | 15938/0/604 | 1161/768/230 | 118/0/222 | 0/0/195 | 301/0/251 |
| Back | 4979/555/434 | 59971/401/607 | 4897/4799/262 | 0/0/94 | 0/0/96 | 0/0/103 |

## Simulated

These ran in virtual time, once each. 0.5.0's medians are from [earlier runs](../decisions/round-trips.md).

| Command, after `keybraid simulate` | Build | Result |
|---|---|---|
| `steady --standbys --round-trip-ms 2.4 --sync-ms 0.7 --head-start 14 --duration 6 --seed 7` | `8d9980bd` | No miss. Warm pairs' median was 11.01 ms, and their p99.9 19.15. |
| The same with `--idempotent` | `8d9980bd` | No miss. 13.65 and 21.47 ms. |
| `slow-links`, and `busy-link-dies`, on seed 1 | `d1aa1f3e` | Each missed none of 1.8 million, with a p99.9 of 4.0 ms. |
| `shortage`, on seed 1 | `d1aa1f3e` | None missed, 94,227 shed, and one refusal took over 10 ms. The worst pair of sites got 86% of its fair share, and the worst pair of applications 74%. 97% of the bound was delivered. Refusals ended 1.2 s after the repair. |
| `saturation --load 1.266 --seed 1` | 0.5.0 | None of 6.8 million missed, at 97.2% of the bound. |
| The same, on seeds 1 and 2 | `533d7285` with the rules of [P4080](../bugs/P4080.md) and [P4081](../bugs/P4081.md) | None missed, at 97.2% and 97.3%. It was not run on the release itself. |

The test's shortened shortage gives the worst pair of sites 80% on its own seed, which is its limit.

## Not taken again

- [Separate machines](where-the-time-goes-after-0.5.0.md) and [1,000 nodes](continent.md#again-after-050) are from earlier development builds. The first had very busy hosts, and each load in its graph ran once.
- The manual of 0.5.0 had the simulated continent: `keybraid generate continent --nodes 500 --seed 7331 --duration-s 60 --faults cut,takeover,isolate --dir big`, then `keybraid simulate big/scenario.toml`. It missed none of 648,159 rekeys within cities. Between them it refused one of 3,398 warm ones and 203 of 3,428 cold ones.
- [Beside 0.4.0](speed-beside-0.5.0.md#against-the-targets), without standbys, an earlier release build had 0.79 to 0.98 of its rates, which missed the target of no slower, and the package 1.05 to 1.18.
- The package's allocator setting cost 2% to 14% of a peak rate.
- With a head start of only 10 s, Tidewater's first two seconds can miss rekeys.
