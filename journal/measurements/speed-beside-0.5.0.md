# Speed beside 0.5.0

*Before* is `3fa2b11f` and *after* is `52a17472`, both as release builds. *Package* is `52a17472` as `packaging/build.sh` builds it, guided by a profile. 0.4.0 is `e6b9ed0f`, as a release build.

The code alone saves 2% of Tidewater's CPU, and 7% with standbys. With the package's build that is 29% and 28%, just short of the target. `four-cores` misses its target. `handshakes` got worse, and one run of `takeovers` was far worse.

**Only two of the three pairs of runs count.** The host starved every part of the third pair, so it is listed and enters no range or ratio. The comparison therefore falls short of the three alternating runs that the issue asks for.

## Method

One virtual machine with 32 AMD EPYC cores and 128 GiB ran nothing else, though its host had other tenants. The two commits took turns, three times, with no warm-up. After `figures.sh build` in each checkout, and `figures.sh build_package` in the newer, each run was:

    TERSE=1 figures.sh release_build second_build overload busy_hub

The older commit's runs had `OLDER` set to 0.4.0's program. [figures.sh](figures.sh) gives each case's cores and length.

- `steady` is Tidewater on the disk, and `standbys` the same with standbys and tokens. `takeovers` also uses the disk. The rest run in memory.
- `four` is `four-cores`, and `tokens` the same with standbys and tokens. `flat-out` is `flat-out-2-hops`, and `one` is `one-client-2-hops`.
- Most cases last 2 to 10 s, beside others on other cores. One program's two rates differ by up to a fifth, so only a large change shows.
- Each program brings its own load generator and checker, so the package's build speeds those up too. After, its refused callers also pause while an overload lasts, so the cases that refuse calls do not compare the nodes alone.
- The package and 0.4.0 ran in `second_build`, with partly other neighbours than in `release_build`. The package ran without its unit's `MALLOC_CONF`.
- Not run: `two-cores`, `crashes`, `do-nothing`, `near-capacity`, `overload-kill` and `storm`, nor the issue's targets for the simulator and for separate machines.

## Against the targets

Ranges are of the two quiet runs, and ratios are of their means. *Code* is after over before, *build* is package over after, and *both* is package over before. Only *code* and *after over 0.4.0* compare like builds.

| Case | Before | After | Package | Code | Build | Both | Target |
|---|---|---|---|---|---|---|---|
| `steady`, cores | 4.73 | 4.61 to 4.62 | 3.34 to 3.39 | 0.98 | 0.73 | 0.71 | 0.7: missed narrowly |
| `standbys`, cores | 8.03 to 8.16 | 7.49 to 7.60 | 5.72 to 5.82 | 0.93 | 0.76 | 0.71 | 0.7: missed narrowly |
| `four`, rekeys/s | 23,281 to 25,572 | 23,895 to 26,736 | 31,335 to 31,732 | 1.04 | 1.25 | 1.29 | 1.4: missed |
| `tokens`, rekeys/s | 16,996 to 17,149 | 19,203 to 20,475 | 21,935 to 23,392 | 1.16 | 1.14 | 1.33 | 1.4: missed |
| `flat-out`, rekeys/s | 31,064 to 33,505 | 32,573 to 33,244 | 36,035 to 42,930 | 1.02 | 1.20 | 1.22 | No slower |
| `one`, rekeys/s | 739 to 794 | 735 to 786 | 1,007 to 1,027 | 0.99 | 1.34 | 1.33 | No slower |

Without standbys, the target is also to be no slower than 0.4.0. Like for like, `four` and `one` miss it. The package meets it.

| Case | 0.4.0 | After over 0.4.0 | Package over 0.4.0 |
|---|---|---|---|
| `steady`, cores | 4.45 to 4.57 | 1.02 | 0.75 |
| `four`, rekeys/s | 27,880 to 30,233 | 0.87 | 1.09 |
| `flat-out`, rekeys/s | 31,578 to 35,593 | 0.98 | 1.18 |
| `one`, rekeys/s | 922 to 1,014 | 0.79 | 1.05 |

The other cases should be no slower:

| Case | Before | After | Code |
|---|---|---|---|
| `50000-2-hops`, rekeys/s | 7,078 to 7,946 | 6,633 to 7,602 | 0.95 |
| `batches`, rekeys/s | 476 to 498 | 478 to 502 | 1.01 |
| `flat-out-4-hops`, rekeys/s | 26,370 to 26,686 | 24,912 to 27,265 | 0.98 |
| `idempotent`, rekeys/s | 1,196 to 1,270 | 1,169 to 1,197 | 0.96 |
| `large-keys`, rekeys/s | 17,994 to 19,571 | 18,434 to 18,656 | 0.99 |
| `odd-size`, rekeys/s | 1,145 to 1,312 | 1,347 to 1,414 | 1.12 |
| `one-client-4-hops`, rekeys/s | 603 to 604 | 591 to 726 | 1.09 |
| `shielded`, rekeys/s | 26,058 to 27,868 | 26,670 to 27,108 | 1.00 |
| `skip`, rekeys/s | 25,022 to 27,065 | 25,150 to 25,610 | 0.97 |
| `two-clients`, rekeys/s | 1,072 to 1,078 | 1,210 to 1,237 | 1.14 |
| `two-sizes`, rekeys/s | 1,218 to 1,306 | 1,250 to 1,445 | 1.07 |
| `within-node`, rekeys/s | 14,000 to 14,448 | 13,444 to 14,508 | 0.98 |
| `aligned`, cores | 4.18 to 4.45 | 4.23 to 4.43 | 1.00 |
| `cold`, cores | 5.06 to 5.45 | 5.30 to 5.40 | 1.02 |
| `handshakes`, rekeys/s | 1,131 to 1,338 | 507 to 524 | 0.42 |
| `slow-sync`, cores | 5.45 to 5.48 | 5.68 to 5.85 | 1.05 |
| `overload`, rekeys/s | 7,915 to 8,307 | 9,844 to 12,496 | 1.38 |
| `overload-standbys`, rekeys/s | 5,538 to 5,995 | 6,953 to 8,750 | 1.36 |
| `reconnect`, rekeys/s | 5,531 to 5,625 | 5,660 to 5,729 | 1.02 |
| `hub-2`, cores | 8.58 to 8.86 | 8.16 to 8.40 | 0.95 |

- **`handshakes` is slower in both runs,** by more than half. Both commits are overloaded on its 8 cores, and both leave calls unanswered. The cause was not looked for.
- **`takeovers` missed 21,169 rekeys in the second run after,** with 379 hangs and a p99 of 1,945 ms, though the host's CPUs were quiet. The first missed 643, and the runs before missed 1,341 and 30. The cause is unknown: the disk's delays were not recorded.
- `slow-sync` takes more CPU in both runs, `aligned` missed 14 rekeys in one, and `50000-2-hops` overloads both commits.
- The overload cases serve more, with callers that now pause, but `overload` missed 143 critical rekeys in one run after, and none before.
- `reconnect` no longer hangs. Takeovers at 70% of the peak rate miss 4 to 1,285 rekeys, from 7,567 to 13,188, and refuse none. Their load follows each run's capacity, which was 5% to 8% lower after.
- No run reported a violation other than hangs, which are calls with no answer.

## Every run

### Waiting for the host

`vcpu_wait_s` is how long the machine's CPUs waited for the host's, as the host measured it. Each part's figure is the time stolen, as the machine saw it. Over 5,000 ms, a part is starved.

|  | Before 1 | After 1 | Before 2 | After 2 | Before 3, starved | After 3, starved |
|---|---|---|---|---|---|---|
| Wall time, s | 265 | 275 | 266 | 275 | 328 | 319 |
| `vcpu_wait_s` | 2.20 | 3.07 | 2.11 | 2.07 | 1,213.74 | 1,274.52 |
| `release_build`, ms | 1,590 | 2,370 | 1,620 | 1,500 | 793,040 | 843,020 |
| `second_build`, ms | 420 | 380 | 220 | 320 | 246,450 | 313,540 |
| `overload`, ms | 70 | 190 | 90 | 80 | 81,710 | 40,740 |
| `busy_hub`, ms | 120 | 130 | 180 | 170 | 92,520 | 77,220 |

### Release builds

A cell is rekeys a second / missed / median ms / p99 ms / the nodes' cores.

| Case | Before 1 | After 1 | Before 2 | After 2 | Before 3, starved | After 3, starved |
|---|---|---|---|---|---|---|
| `steady` | 3000 / 0 / 3.98 / 8 / 4.73 | 3000 / 0 / 3.96 / 9 / 4.61 | 3000 / 0 / 3.97 / 9 / 4.73 | 3000 / 0 / 3.9 / 8 / 4.62 | 3000 / 0 / 3.68 / 8 / 4.37 | 1556 / 14441 / 132 / 1599 / 4.61 |
| `standbys` | 3000 / 0 / 5.83 / 11 / 8.16 | 3000 / 0 / 5.36 / 73 / 7.60 | 3000 / 0 / 5.76 / 26 / 8.03 | 3000 / 0 / 5.38 / 14 / 7.49 | 74 / 29258 / 1370 / 3635 / 8.68, 870 hangs | 656 / 23438 / 737 / 2165 / 9.17, 5 hangs |
| `takeovers` | 2959 / 1341 / 7.13 / 243 / 7.25 | 2981 / 643 / 6.11 / 164 / 6.78 | 2999 / 30 / 7.15 / 66 / 7.27 | 2359 / 21169 / 6.19 / 1945 / 6.80, 379 hangs | 35 / 97843 / 1830 / 5636 / 6.08, 6738 hangs | 662 / 77167 / 916 / 3234 / 7.34, 2367 hangs |
| `four` | 25572 / 0 / 9.22 / 20 / 3.18 | 26736 / 0 / 8.92 / 20 / 3.18 | 23281 / 0 / 10.3 / 21 / 3.23 | 23895 / 0 / 9.87 / 22 / 3.20 | 27468 / 0 / 8.66 / 19 / 3.19 | 5602 / 91 / 38.5 / 164 / 1.98 |
| `tokens` | 16996 / 0 / 13.6 / 33 / 3.12 | 19203 / 0 / 11.7 / 32 / 3.17 | 17149 / 0 / 13.3 / 34 / 3.14 | 20475 / 0 / 11 / 33 / 3.14 | 16642 / 0 / 13.9 / 35 / 3.01 | 6613 / 427 / 26.4 / 150 / 2.31 |
| `flat-out` | 31064 / 0 / 7.66 / 16 / 4.49 | 33244 / 0 / 7.24 / 15 / 4.40 | 33505 / 0 / 7.09 / 16 / 4.43 | 32573 / 0 / 7.27 / 18 / 4.41 | 32191 / 0 / 7.32 / 17 / 4.43 | 6181 / 0 / 39.8 / 107 / 2.43 |
| `one` | 739 / 0 / 1.14 / 6 / 0.90 | 735 / 0 / 1.12 / 7 / 0.92 | 794 / 0 / 1.07 / 5 / 0.93 | 786 / 0 / 1.06 / 7 / 0.94 | 795 / 0 / 1.03 / 6 / 0.88 | 184 / 0 / 4 / 24 / 0.83 |
| `50000-2-hops` | 7946 / 84108 / 510 / 955 / 4.46 | 7602 / 84795 / 535 / 1006 / 4.34 | 7078 / 85844 / 553 / 1011 / 4.49 | 6633 / 86734 / 523 / 967 / 4.40 | 7838 / 84325 / 573 / 1014 / 4.42 | 3228 / 93544 / 1050 / 1235 / 2.97 |
| `batches` | 476 / 0 / 7.74 / 17 / 2.04 | 478 / 0 / 7.7 / 17 / 2.08 | 498 / 0 / 7.56 / 15 / 2.05 | 502 / 0 / 7.43 / 16 / 2.10 | 472 / 0 / 7.55 / 19 / 2.00 | 102 / 0 / 33.5 / 151 / 1.12 |
| `flat-out-4-hops` | 26686 / 0 / 8.83 / 28 / 4.21 | 24912 / 0 / 9.85 / 19 / 4.22 | 26370 / 0 / 8.77 / 31 / 4.12 | 27265 / 0 / 8.81 / 19 / 4.15 | 26341 / 0 / 8.89 / 23 / 4.12 | 4806 / 0 / 49.5 / 123 / 2.56 |
| `idempotent` | 1196 / 0 / 1.31 / 10 / 1.35 | 1197 / 0 / 1.28 / 10 / 1.31 | 1270 / 0 / 1.26 / 9 / 1.39 | 1169 / 0 / 1.29 / 10 / 1.33 | 156 / 0 / 8.66 / 47 / 0.84 | 356 / 0 / 4.36 / 19 / 1.10 |
| `large-keys` | 17994 / 0 / 13.8 / 24 / 4.27 | 18434 / 0 / 13.4 / 26 / 4.19 | 19571 / 0 / 12.6 / 24 / 4.20 | 18656 / 0 / 13.2 / 24 / 4.17 | 12878 / 0 / 15.3 / 87 / 3.72 | 3140 / 0 / 79.5 / 155 / 1.98 |
| `odd-size` | 1145 / 0 / 1.35 / 11 / 1.37 | 1347 / 0 / 1.19 / 9 / 1.36 | 1312 / 0 / 1.26 / 8 / 1.45 | 1414 / 0 / 1.08 / 9 / 1.30 | 416 / 0 / 1.51 / 36 / 0.92 | 126 / 0 / 12.7 / 57 / 0.76 |
| `one-client-4-hops` | 603 / 0 / 1.15 / 9 / 1.17 | 726 / 0 / 0.897 / 9 / 1.15 | 604 / 0 / 1.08 / 11 / 1.19 | 591 / 0 / 1.15 / 13 / 1.17 | 192 / 0 / 2.54 / 51 / 1.21 | 132 / 0 / 3.61 / 52 / 1.10 |
| `shielded` | 26058 / 0 / 9.46 / 18 / 3.79 | 27108 / 0 / 8.94 / 18 / 3.70 | 27868 / 0 / 8.7 / 18 / 3.72 | 26670 / 0 / 9.21 / 17 / 3.78 | 5474 / 0 / 41.2 / 118 / 2.45 | 10824 / 0 / 23 / 41 / 3.30 |
| `skip` | 25022 / 0 / 9.59 / 20 / 3.74 | 25150 / 0 / 9.4 / 21 / 3.80 | 27065 / 0 / 8.62 / 23 / 3.73 | 25610 / 0 / 9.26 / 20 / 3.71 | 26507 / 0 / 8.91 / 21 / 3.75 | 13054 / 0 / 13.4 / 96 / 2.90 |
| `two-clients` | 1072 / 0 / 1.46 / 11 / 1.38 | 1237 / 0 / 1.27 / 9 / 1.36 | 1078 / 0 / 1.44 / 11 / 1.36 | 1210 / 0 / 1.32 / 9 / 1.35 | 1255 / 0 / 1.31 / 9 / 1.47 | 289 / 0 / 2.28 / 56 / 0.74 |
| `two-sizes` | 1218 / 0 / 1.37 / 8 / 1.49 | 1250 / 0 / 1.29 / 9 / 1.38 | 1306 / 0 / 1.23 / 9 / 1.40 | 1445 / 0 / 1.13 / 8 / 1.36 | 1216 / 0 / 1.3 / 9 / 1.41 | 180 / 0 / 7.68 / 50 / 0.88 |
| `within-node` | 14448 / 0 / 17.2 / 33 / 3.32 | 14508 / 0 / 17.3 / 31 / 3.23 | 14000 / 0 / 17.6 / 35 / 3.32 | 13444 / 0 / 18.4 / 35 / 3.23 | 3170 / 257 / 59.6 / 295 / 1.92 | 3507 / 0 / 71.1 / 130 / 2.28 |
| `aligned` | 3000 / 0 / 3.08 / 100 / 4.18 | 3000 / 0 / 3.3 / 109 / 4.43 | 3000 / 0 / 3.28 / 115 / 4.45 | 2996 / 14 / 3.18 / 155 / 4.23 | 1598 / 5607 / 124 / 693 / 4.80 | 2600 / 1601 / 57.9 / 355 / 5.31 |
| `cold` | 3000 / 0 / 2.74 / 33 / 5.06 | 3000 / 0 / 3.1 / 45 / 5.40 | 3000 / 0 / 3.11 / 44 / 5.45 | 3000 / 0 / 2.96 / 52 / 5.30 | 1458 / 6168 / 173 / 630 / 5.63 | 2408 / 2370 / 41 / 411 / 5.93 |
| `handshakes` | 1338 / 6650 / 321 / 1391 / 5.35, 1716 hangs | 507 / 9972 / 816 / 1414 / 4.95, 1717 hangs | 1131 / 7475 / 1000 / 1283 / 5.36, 2335 hangs | 524 / 9906 / 779 / 1422 / 4.96, 1798 hangs | 182 / 11274 / 1000 / 1300 / 5.17, 2744 hangs | 13 / 11949 / 1000 / 1671 / 4.38, 2738 hangs |
| `slow-sync` | 3000 / 0 / 24.8 / 45 / 5.48 | 3000 / 0 / 25.5 / 53 / 5.85 | 3000 / 0 / 24.8 / 47 / 5.45 | 3000 / 0 / 25.1 / 48 / 5.68 | 1946 / 4214 / 87.4 / 642 / 5.19 | 2157 / 3373 / 109 / 404 / 4.92 |
| `overload` | 7915 / 152629 / 17.3 / 110 / 1.81 | 9844 / 117326 / 36.4 / 242 / 1.86 | 8307 / 116736 / 38.7 / 153 / 1.80 | 12496 / 119633 / 26.2 / 142 / 1.87 | 3265 / 0 / 18 / 112 / 1.47 | 4299 / 78564 / 34 / 184 / 1.68 |
| `overload-standbys` | 5995 / 136739 / 14 / 223 / 1.88 | 6953 / 103749 / 16.1 / 207 / 1.88 | 5538 / 124189 / 15.5 / 156 / 1.89 | 8750 / 120919 / 11.7 / 141 / 1.91 | 2237 / 0 / 10.5 / 63 / 1.54 | 2659 / 46366 / 14.4 / 177 / 1.72 |
| `reconnect` | 5625 / 7507 / 4.36 / 1183 / 1.77, 4209 hangs | 5660 / 6801 / 5.22 / 1000 / 1.77 | 5531 / 9381 / 5.11 / 1385 / 1.78, 5393 hangs | 5729 / 5417 / 4.2 / 1000 / 1.76 | 3848 / 43043 / 96.6 / 1288 / 1.84, 12300 hangs | 4642 / 27161 / 118 / 1000 / 1.83 |
| `hub-2` | 14007 / 0 / 7.34 / 42 / 8.58 | 14007 / 0 / 8.04 / 54 / 8.40 | 14007 / 0 / 8.26 / 48 / 8.86 | 14007 / 0 / 8.69 / 45 / 8.16 | 3615 / 51956 / 492 / 1830 / 6.47 | 1067 / 64698 / 1080 / 2314 / 8.36 |

### 0.4.0 and the package

| Case | 0.4.0 1 | Package 1 | 0.4.0 2 | Package 2 | 0.4.0 3, starved | Package 3, starved |
|---|---|---|---|---|---|---|
| `steady` | 3000 / 0 / 3.33 / 7 / 4.57 | 3000 / 0 / 3.08 / 7 / 3.34 | 3000 / 0 / 3.21 / 7 / 4.45 | 3000 / 0 / 3.19 / 7 / 3.39 | 548 / 24518 / 835 / 3408 / 3.97, 2 hangs | 2276 / 7237 / 22 / 922 / 4.85 |
| `standbys` |  | 3000 / 0 / 4.53 / 10 / 5.72 |  | 3000 / 0 / 4.69 / 10 / 5.82 |  | 555 / 24453 / 883 / 2980 / 7.93, 413 hangs |
| `four` | 27880 / 0 / 8.54 / 19 / 3.26 | 31335 / 0 / 7.61 / 17 / 3.07 | 30233 / 0 / 7.75 / 20 / 3.19 | 31732 / 0 / 7.49 / 17 / 3.09 | 9607 / 0 / 21.8 / 76 / 2.54 | 13480 / 0 / 17.6 / 44 / 2.75 |
| `tokens` |  | 21935 / 0 / 10.3 / 29 / 3.11 |  | 23392 / 0 / 9.75 / 27 / 3.16 |  | 10575 / 0 / 22.3 / 61 / 2.76 |
| `flat-out` | 31578 / 0 / 7.32 / 20 / 4.75 | 36035 / 0 / 6.55 / 15 / 4.43 | 35593 / 0 / 6.33 / 19 / 4.67 | 42930 / 0 / 5.32 / 14 / 4.38 | 11301 / 0 / 18.4 / 74 / 3.23 | 26274 / 0 / 8.58 / 25 / 4.60 |
| `one` | 1014 / 0 / 0.836 / 5 / 1.25 | 1027 / 0 / 0.804 / 5 / 0.78 | 922 / 0 / 0.918 / 4 / 1.25 | 1007 / 0 / 0.802 / 5 / 0.83 | 186 / 0 / 4 / 29 / 0.93 | 311 / 0 / 2.52 / 13 / 0.84 |

### Overload

A cell is the share of the capacity that was served / slow calls / critical rekeys missed. `reconnect` reports a share of 0 in every run.

| Case | Before 1 | After 1 | Before 2 | After 2 | Before 3, starved | After 3, starved |
|---|---|---|---|---|---|---|
| `overload` | 37% of 18540 / 0 / 0 | 67% of 17257 / 0 / 143 | 55% of 15982 / 0 / 0 | 80% of 19566 / 0 / 0 | 200% of 2612 / 0 / 0 | 42% of 9722 / 4165 / 0 |
| `overload-standbys` | 28% of 15732 / 9073 / 0 | 56% of 13862 / 5645 / 0 | 30% of 14363 / 7801 / 0 | 57% of 16671 / 1247 / 0 | 200% of 1790 / 0 / 0 | 44% of 5833 / 6698 / 113 |
| `reconnect` | 0% of 18704 / 7085 / 234 | 0% of 17398 / 7155 / 217 | 0% of 15902 / 8469 / 276 | 0% of 19612 / 6140 / 189 | 0% of 2084 / 39841 / 915 | 0% of 9054 / 18140 / 679 |

### Takeovers at 70% of the peak rate

A cell is missed / refused / the longest wait in ms. Each fault lasts a second, and *back* is the next five.

|  | Before 1 | After 1 | Before 2 | After 2 | Before 3, starved | After 3, starved |
|---|---|---|---|---|---|---|
| Capacity, rekeys/s | 24263 | 22262 | 21938 | 20936 | 2800 | 9515 |
| Rekeys | 441601 | 405185 | 399280 | 381075 | 51003 | 173186 |
| All | 13188/5951/406 | 1285/0/303 | 7567/3999/331 | 4/0/212 | 11640/6698/939 | 43009/16376/607 |
| Until the first fault | 0/0/43 | 0/0/56 | 0/0/46 | 0/0/45 | 0/0/118 | 9839/2807/607 |
| Kill a | 13/0/222 | 6/0/217 | 0/0/170 | 3/0/212 | 1178/146/440 | 1043/177/344 |
| Back | 0/0/92 | 0/0/67 | 0/0/108 | 0/0/64 | 146/54/236 | 8242/6843/403 |
| Kill b | 59/35/216 | 0/0/178 | 0/0/155 | 1/0/203 | 47/0/258 | 5102/248/519 |
| Back | 0/0/94 | 0/0/85 | 0/0/113 | 0/0/84 | 317/1/286 | 3698/1056/383 |
| Pause a | 7001/3533/406 | 1090/0/303 | 5198/2649/331 | 0/0/172 | 1677/1659/903 | 2149/0/341 |
| Back | 240/240/99 | 0/0/86 | 0/0/89 | 0/0/66 | 4802/3671/878 | 7332/4940/340 |
| Pause b | 2064/28/285 | 43/0/231 | 1503/484/260 | 0/0/168 | 1828/387/939 | 3159/305/522 |
| Back | 3811/2115/338 | 146/0/224 | 866/866/173 | 0/0/94 | 1645/780/714 | 2445/0/300 |
