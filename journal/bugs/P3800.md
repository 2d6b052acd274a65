# P3800: a machine that is slow to reach, but never silent, makes its site miss rekeys

**Found by** a model tracing [a run of 1,000 nodes](../measurements/continent.md#again-after-050). Where only a standby's host was slow, and the active machines' and the caller's were not, 5.8% of rekeys were missed, against 0.2%. Those were 11,292 of the run's 36,868 local misses.

**Promise.** SVC1, and that no one machine's stall stops a site.

**How it shows.** In the simulator, one machine's interface takes 150 ms there and back for five seconds. The site missed a quarter to a half of its rekeys, although a delay of 300 ms cost none.

**Causes.**

- Only silence was judged. Each word from the standby began the wait again, however old the commit that it confirmed.
- A standby that had been dropped was taken back at its next word, and so was a machine that had just been replaced for its slowness.
- Messages that came 3 to 18 ms late were always put down to the reader's own lack of CPU. So a standby's jitter made a healthy machine wait 100 ms longer for it.

**Fix.** `machine/health/slow_line.rs`. Once the standby's answers have taken 63 ms or more for a quarter of a second, each machine asks the witnesses. If they answer the active machine promptly, the standby is left out until it has been quick for two seconds, much as for a slow disk. If they answer only the standby promptly, the active machine hands over. If they answer neither, nothing changes. Short delays are put down to a line that has just held a message up.

Misses of 1,250 rekeys, on the lines that the fix was tuned on:

| Round trip | Standby: before | After | Active: before | After |
|---|---|---|---|---|
| 40 ms | 1 | 0 | 16 | 7 |
| 60 ms | 6 | 4 | 34 | 16 |
| 90 ms | 63 | 0 | 8 | 2 |
| 150 ms | 316 | 0 | 610 | 0 |
| 5 to 165 ms | 294 | 0 | 376 | 3 |

Leaving the standby out gave nearly all of that. Without the third cause's fix, the last row still missed 44 and 130.

**Cost.** A site has no cover during such a spell, and for up to 2.5 s after it. One whose standby is always over 60 ms away, while its witnesses are within 25, is never covered. `Lead` and `Follow` each gain a byte, which 0.5.0 ignores, so beside it no machine hands over for this.

**Tests.** `crates/lab/sim/tests/scripted/standbys/slow_lines.rs`, on other lines than those above. Its first three fail without the fix.
