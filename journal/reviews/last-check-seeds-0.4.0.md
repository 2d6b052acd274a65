# The last check of 0.4.0: fresh seeds

**The check is not passed.** Of the 100,000 seeds that were due, 70,200 ran on `b12095bd`, whose core is the release's, and 32 failed. They began at 200,000,000 in each range: 7,000 in each of ranges 0 to 5, 14,000 in 11, 3,000 in 20, and 2,800 in each of 8, 9, 10 and 12.

A model traced these failures of the fault search, on a build of `e79ecebb`. It changed no product code, and tried no fix. `keybraid search --seed N --trace` replays each.

**Traced** means that the trace shows the cause. **Guessed** means that the seed only fits the issue.

| Seed | Failure | Issue | Certainty | Evidence |
|---|---|---|---|---|
| 3298734886364 | An acknowledged key is not found | [L1350](../bugs/L1350.md), new | Traced | Both keepers had its deed and pads, and had answered. A former recorder's deed had ended it. The product is wrong, past the fault budget. |
| 2199223255566 | The same, for five keys | [T1351](../bugs/T1351.md), new | Traced | Only a second copy had them, which no node heard until 8 ms after the answer. The judge is wrong. |
| 12094827913077 | An acknowledged key is not found | [T1355](../bugs/T1355.md), new | Partly traced | It is asked for after 17 s, under a lifetime of 12. Its source never ran with a brief raise to 40. The judge is wrong, but its cause is only likely. |
| 5497758146276, 5497758146214 | A retry gets new keys | [W1353](../bugs/W1353.md), new | Traced | After a second copy, the source erases a collected key's token at once. Both are within the fault budget. |
| 4398246516310 | The same | W1353 | Traced | The same, after an old disk |
| 3298734885356 | A storm of packets | [S1352](../bugs/S1352.md), new | Cause not found | A source sends about 40,000 `Check` messages in 88 ms |
| 12094827910882 | A collected key is still stored | [T1354](../bugs/T1354.md), new | Partly traced | The recovery node sees under a minute of reading after the key is named to it. That the judge is wrong is likely, but not shown. |
| 12094827905919 | A call is unanswered for 0.2 s | [T560](../bugs/T560.md) | Traced | One machine refuses after 40 ms, and the other after 190 ms more |
| 12094827915531 | The same | T560 | Traced | One machine refuses after 117 ms. The other, asked 20 ms in, refuses after 192. |
| 5497758148042 | The same | T560 | Partly traced | One machine refuses after 40 ms, and the client goes on to the other |
| 200005124, 1099711632900 | A missed rekey | [P8](../bugs/P8.md) | Calls and faults traced | They have the same drill. The master's site, the slave's and four more each lose a machine silently within 0.3 s. The rekeys take 231 and 200 ms. |
| 3298734883443 | The same | P8 | Calls and faults traced | The master's site, two others and the slave's do so in turn. The rekey takes 201 ms. |
| 10995316282826 | The same | [P531](../bugs/P531.md) | Guessed | Syncs take 50 ms, and a disk at the slave's site has hung. The call is refused as `overloaded` after 190 ms. |
| 10995316277824, 10995316277866, 10995316281919, 10995316282808, 10995316284957, 10995316285776, 10995316286791 | A pair gets no keys | [S460](../bugs/S460.md) | Guessed, not traced | Each has syncs of 50 or 60 ms, and a round trip of 150 ms on every line. None was replayed with those eased. |
| 8796293023348 | Neither of two copies stops | [S796](../bugs/S796.md) | Guessed | It is like 8796190035346. The copy starts in a spell of 400 ms round trips, at a site 150 ms away. It has made no connection when it is judged, 1.08 s later. |
| 8796293029234 | A pair gets no keys | [S420](../bugs/S420.md) | Guessed, not traced | It asks for 48 shielded keys a call, on lines of 150 ms that lose 1%. Its lifetime of 3 s may be the cause instead. |
| 200006193 | The run is stopped after 600 s of real time | None | Replayed | It covers 5,006 s of virtual time, and passes when run alone, in about four minutes |
| 9895804656177 | The same | None known | Guessed, never run to its end | It is that seed with areas, and its faults last as long |

Six more failed after that.

| Seed | Failure | Issue | Certainty |
|---|---|---|---|
| 10995316290907 | A wrap's pad is no longer bound | [K1363](../bugs/K1363.md), new | Partly traced |
| 12094827916616 | A key is not found 19 s after its issue, within the fault budget. Its lifetime of 12 s was raised for 2 s, while its node was paused and restarted. | [T1355](../bugs/T1355.md) | Guessed |
| 4398246524473 | A retry gets new keys | W1353 | Guessed |
| 10995316289787, 10995316290802, 10995316290956 | A pair gets no keys | S460 | Guessed |
