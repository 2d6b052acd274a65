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
- The p99 with standbys was nine times as long in the one quiet run, with no miss. That is not traced.
- Both starved runs of `takeovers` collapsed, with 2,447 and 461 hung calls. 0.5.0's starved one hung 435.
- `50000-2-hops` overloads both builds, and served 4,718 against 6,382 and 6,484. No other case differed by more than its noise.
