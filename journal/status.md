# Status

Where each issue stands, on the way from 0.4.0 (`e6b9ed0f`) to 0.5.0.

## First

1. [K2146](bugs/K2146.md), and two [fresh seeds](measurements/fresh-seeds-after-0.4.0.md) in which a collected key stays stored, untraced. Three more seeds stall with slow disks.
2. [W2145](bugs/W2145.md)'s fix rests on one seed, and needs a scripted test.
3. The [gateway pairs that stayed refused](reviews/features-and-protocol-for-0.5.0.md#promises-under-load) in two starved runs are not traced.
4. **Takeovers at high load still miss rekeys** (68). [A rekey costs more CPU than in 0.4.0](decisions/fewer-turns.md) (70), and Tidewater missed some on 8 cores, untraced.
5. The last check of 75, the figures in `docs/performance.md`, and the version.

## 67: use no key twice, lose none, give no wrong answer

Each of the fifteen [narrower cases](reviews/changed-checks-after-0.4.0.md#closed-with-a-narrower-case-left) but S1020's has been staged.

| Outcome | Cases |
|---|---|
| Fixed | A1960, K1361, K1744, L21, L673, W1263, W1681, K490's files, K1093's last keeper, L1490's crowding, and W1262 within a boot |
| Found and fixed | L2000, L2001, K2140, K2141, K2143, W2145 and L936 at a start. L2125, W2144, W2160 and W2161 came with changes since `9f06c6ed`. |
| Under one of the nine limits, with a test | T781 (K726), the rest of L1490 and K1481 (L1200), `--force` (K677), and L1541's cut-off node (L782). The titles of K726 and L1200 are wider. |
| **Two more limits than the nine** | [W1262](bugs/W1262.md) across a reboot, and [W2080](bugs/W2080.md) |
| **Still open** | [K2120](bugs/K2120.md), the rest of K490 and K960. Five answers were weighed, and none was built. [K2146](bugs/K2146.md) is new, and has had no attempt. |
| Not fixed, and with no line in the README | W1264's three miscounts, which `in_doubt` now bounds. L78's imported key, past the fault budget. S1020's wait. L1747's reserve. |

| Done when | State |
|---|---|
| 1. Tests, and someone else has tried to break each change | Partly. [A tester](reviews/features-and-protocol-for-0.5.0.md) compared 96,000 keys under faults, with every feature on, and [another model read](reviews/commit-order-and-hub.md) the changes. Nobody else has tried that tester's own fixes, satellites, revocations that go ahead of an edition, a peer that repeats IDs, or the fixes of W2145, W2160 and W2161. |
| 2. Sending before a commit is ruled out by type | For messages and replies. [The outbox](decisions/outbox.md) lists what no type holds. |
| 3. Only the nine limits are left | No: see above |
| 4. The judges, and 30,000 fresh seeds | T780 is open. 27,200 [seeds](measurements/fresh-seeds-after-0.4.0.md) have run, **only 9,400 of them near this code**. Six of those failed, one with a wrong answer and none with a loss. |
| 5. The main job runs | **Not shown.** Over 90 s on 8 cores, beside three other cases, Tidewater [missed 195, 0 and 94](measurements/commit-order-beside-0.4.0.md) of 270,000, and 0.4.0 none in its one quiet run. That is not traced. With standbys and tokens it missed nothing on 16. |

## 68: takeovers and overload

None of the six points is met. The collapse after the first redesigns was [a loop](decisions/feedback-under-load.md) that began when the drill's proxy and generator starved. **What ended the hangs was a change to the drill.** The product's two changes showed no clear gain by themselves.

| Point | [Last measured](measurements/takeovers-after-the-loop.md) |
|---|---|
| 1. The drill | 1, 0 and 0 of 135,000 missed on a quiet machine with nothing beside it, and 0.4.0 missed none there. Beside other drills it was 40 and 486, and 20,297 on a starved host, where 54 calls hung. |
| 2. 70% of the peak | Four faults cost 11,401 and 94,132 rekeys. The calls wait for commits and the partner, on mostly idle cores. Not traced. |
| 3. A million keys | A kill costs 97 ms, a hand-over 295 ms and a restart 4.8 s, in [single runs](decisions/takeover-with-a-backlog.md) |
| 4. Twice capacity | 75% to 85% of it is served. Up to 3.5% of calls are late, and critical ones are refused. Five times was not tried. |
| 5. Reconnecting | Connected pairs miss 2,600 to 6,100. Try putting closes behind requests. |
| 6. The README's stops | Not tried: S90, P3, P4, P51, P52, P410, P460, P560 and P1265. S88 is open again, and P2040 is new. |

## 69: one commit order

[Landed](decisions/commit-order.md).

| Point | State |
|---|---|
| 1. Half the wait | Nearly: 26 to 14 ms at 5 ms syncs, and 49 to 25 at 10, for 20% to 33% more CPU. The two steps were timed apart only in the simulator. |
| 2. 60 ms syncs | About 2 in 27,000 warm rekeys miss. P531 is open, and P1331 within a site. |
| 3. Gateways | [Seven commits in a row](decisions/gateway-commits.md), from nine, against four. P530 is open. |
| 4. The model | It catches each planted break. The 50,000 seeds have not run. |
| 5. One fetcher | Not done. Their rules differ, and 0.4.0 needs their messages. |
| 6. The ledger's types | 56 of its 214 methods have moved |

## 70: twice the rate

Every target is missed. [Beside one quiet run of 0.4.0](measurements/commit-order-beside-0.4.0.md), `four-cores` gives 0.86 to 0.96 of its rate, and 1.4 to 1.5 with standbys and tokens. Tidewater takes 13% to 16% more CPU, and one client gets 0.80 to 0.88 of its rate.

- The recorder's sync (L1260) is why a rekey costs more than in 0.4.0. [Fewer turns](decisions/fewer-turns.md) won back 7%. The floor with that sync is computed at 1,290 µs a rekey in Tidewater, above the target's 1,070.
- A hub's [engine does 30% less](decisions/engine-work.md). Eight cores serve about 29,000 rekeys a second, from about 21,000, in runs of 7 s. That is at most 2.1 times two cores. [Shards](decisions/shards.md) are not built.
- A read key takes 350 to 970 bytes. Active machines grow by 0.1 to 0.2 MB a second, which is not traced. No run has lasted an hour.
- `demo` on two cores was not run. Most changes' own gains are from counts or single profiles.

## 71: a continent

| Point | State |
|---|---|
| 1. Modest pairs | They lose 0.33% over twelve runs, from 2.4%, and 1.55% at worst. That costs 0.8% of the keys served, and 15% more of P9's misses. [Fair queues lost](decisions/fair-queues.md). P7 and P9 are open. |
| 2. The bound | Tidewater missed nothing at 97.2% on two seeds, and two cities at 95% for 90 minutes. Not tried: 350 nodes, and shared checks. |
| 3. Far pairs | Met on one seed each, at under 80% of the bound |
| 4. Other refusals | P140, P212 and P260 are closed. An attempt at P16 gained nothing. Not tried: P303, P761, P1221, S60 and S76. |
| 5. [Satellites](decisions/satellites.md) | Met in one simulated run. Not tried on real processes. |
| 6. [5,000 nodes](decisions/simulating-a-continent.md) | Missed. Ten seconds of traffic missed 138 mainland rekeys of 1.09 million, and the hub needed 2.5 cores. Batching the simulator's turns has no measured gain. |
| 7. [A million applications](decisions/whole-editions-at-a-million.md) | 198 MiB, and revocations in 0.7 s, but not under approvals. P194 is open for an edition that enrols 250,000. |
| 8. The cluster | Not run, since takeovers still miss on one machine |

## 72: the proxy and Java

Each point is shown, by [someone else](reviews/proxy.md). On 1,000 connections the proxy carries 1.3 to 1.6 times what stunnel does, so the aim of twice is missed. libFuzzer ran for three minutes a target, with no sanitizer.

## 73: HSMs and the storage key

Each point is [shown](reviews/features-and-protocol-for-0.5.0.md), with SoftHSM2. A token leaves the wait as it was, and takes 3% to 8% more CPU.

## 74: diagnosis

Tried by someone else, who mended four wrong steps of `explain` and two wrong verdicts of `doctor`. **Point 2 is partly met:** `doctor` is [right on seven of nine loads](decisions/diagnosis.md). It passes a host that stalls for 250 ms every 5 s, which has no page or test, and fails one that stalls for 150 ms each second and misses nothing. A pod now comes back by itself, as tested against a real API server.

## 75: checks, manual and last build

| Step | State |
|---|---|
| 1. Quick checks | `.ci/quick` exists. `.ci/run` takes about 28 minutes, against 20. |
| 2. Code for 0.3.0 | Deleted |
| 3. Lengths | The README and the changelog are within theirs. The manual is about 1,500 words over. Most of what left it moved beside the code or to the journal's "Finer rules". |
| 4 to 8 | To do. `docs/performance.md` still has earlier releases' figures, and the version is still 0.4.0. |

The search now waits up to 90 s for restored keys before it judges their erasure, which is looser. P550's test has a limit of 0.5% for one network and 0.1% for eight, and must fail without its fix. A model that wrote neither read both.
Two reviews list the other checks that are looser: [the first](reviews/changed-checks-for-0.5.0.md), and [the second](reviews/commit-order-and-hub.md).
