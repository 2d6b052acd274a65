# Status at release 0.5.0

Where each issue stands at release 0.5.0. Its figures and its last check are of `bfc49af7`. After that came one line of the core (`514f4034`), the package's allocator setting, and scripts.

## First

1. **A loss, a leak and four wrong answers are open, with no attempt.** [W2320](bugs/W2320.md), [W2321](bugs/W2321.md) and [K2322](bugs/K2322.md) come after moves, and the last two are not traced. [L2311](bugs/L2311.md), [W2310](bugs/W2310.md) and [W2270](bugs/W2270.md) are in the audit trail and the reports, and affect no key.
2. [K2120](bugs/K2120.md) is open, after an attempt that failed.
3. The last check's [failed seeds, of which several are new and have no page](reviews/last-check-seeds-0.5.0.md), and the [hard cases on separate machines](measurements/where-the-time-goes.md#the-hard-cases).
4. **A rekey makes seven round trips where four are needed, and an heir starts with no bound keys.** [That table](measurements/where-the-time-goes.md#what-stands-in-the-way-of-twice-the-limit) has what might remove each.
5. Why 1,000 nodes [miss more than they did](measurements/continent.md#again-before-050).

## 67: use no key twice, lose none, give no wrong answer

| Outcome since `c78fcaa4` | Bugs |
|---|---|
| Fixed | K2146, A2200, W2210, W2274, W2280, and the stops S2212, S2220, S2300 and P2250. W2145 has a scripted test. |
| **Open** | K2120, K2322, L2311, W2270, W2310, W2320 and W2321 |
| **Four more limits than the nine** | [W1262](bugs/W1262.md), [W2080](bugs/W2080.md), [L2271](bugs/L2271.md) and [L2273](bugs/L2273.md) |
| Newly listed stops and refusals | S2272, P2201 and P2213 |

| Done when | State |
|---|---|
| 1. Tests, and someone else has tried to break each change | Mostly: see [the last check](reviews/last-check-0.5.0.md#not-tried). S2300 was read, and has not run on a large network. A190's script never failed here, so which of [A2200](bugs/A2200.md)'s gaps CI met is not known. |
| 2. Sending before a commit is ruled out by type | For messages and replies. [The outbox](decisions/outbox.md) lists what no type holds. |
| 3. Only the nine limits are left | No: see above |
| 4. The judges, and 30,000 fresh seeds | T780 is open, for P2201. **Not met:** the [seeds](reviews/last-check-seeds-0.5.0.md) found W2320, W2321 and K2322. Fourteen more give a retry new keys past the fault budget. |
| 5. The main job runs | [Met](measurements/release-0.5.0.md), with a head start of 25 s. The earlier misses, after one of 10 s, were probably [a burst at the start](decisions/direct-calls.md#the-misses), which is still there. |

## 68: takeovers and overload

None of the six points is met.

| Point | Last measured |
|---|---|
| 1. The drill | [0, 0 and 2](measurements/release-0.5.0.md#takeovers) of 135,000 missed. On separate machines, 48 kills in turn cost 211, and all at once about 750. |
| 2. 70% of the peak | [Traced, and about halved](decisions/takeover-at-the-peak.md) in a smaller case on a busy host. On the release, four faults cost [6,947 to 14,151](measurements/release-0.5.0.md#faults-at-70-of-the-peak) rekeys. |
| 3. A million keys | A kill costs 97 ms, a hand-over 295 ms and a restart 4.8 s, in [single runs](decisions/takeover-with-a-backlog.md) of an earlier build |
| 4 and 5. Twice capacity, and reconnecting | [24% to 49% of capacity is served](measurements/release-0.5.0.md#past-capacity), and 3,624 to 6,123 calls hang in a reconnection. Five times was not tried. |
| 6. The README's stops | Not tried: S90, P3, P4, P51, P52, P410, P460, P560 and P1265 |

## 69: one commit order

[Landed](decisions/commit-order.md).

| Point | State |
|---|---|
| 1. Half the wait | Nearly: 0.55 at 5 ms syncs, for a fifth more CPU. On separate machines with quick disks there is no clear gain. |
| 2. 60 ms syncs | About 2 in 27,000 warm rekeys miss. P531 is open, and P1331 within a site. |
| 3. Gateways | [Seven commits in a row](decisions/gateway-commits.md), from nine, against four. P530 is open. |
| 4. The model | It catches each planted break. The seeds ran only after the change. |
| 5. One fetcher | Not done. Their rules differ, and 0.4.0 needs their messages. |
| 6. The ledger's types | 56 of its 214 methods have moved |

## 70: twice the rate

Every target is [missed](../docs/performance.md), and **without standbys a node is slower than in 0.4.0**.

- The recorder's sync (L1260) is why. [Fewer turns](decisions/fewer-turns.md) won back 7% of Tidewater's CPU, and [direct calls](decisions/direct-calls.md) 5% to 8%. The floor with that sync is computed at 1,290 µs a rekey, above the target's 1,070.
- [Shards](decisions/shards.md) are not built.
- A read key takes 350 to 970 bytes. Locked memory [creeps](decisions/creeping-memory.md) unless the package's setting is used, which has no test. No run has lasted an hour.
- `demo` passes on two cores, at 5% of the load or less.

## 71: a continent

| Point | State |
|---|---|
| 1. Modest pairs | They lose 0.33% over twelve runs, from 2.4%, and 1.55% at worst. [Fair queues lost](decisions/fair-queues.md). P7 and P9 are open. |
| 2. The bound | Tidewater missed nothing at 97.3% on two seeds, and two cities at 95% for 90 minutes. Not tried: 350 nodes, and shared checks. |
| 3. Far pairs | Met on one seed each, at under 80% of the bound |
| 4. Other refusals | P140, P212 and P260 are closed. An attempt at P16 gained nothing. Not tried: P303, P761, P1221, S60 and S76. |
| 5. [Satellites](decisions/satellites.md) | Met in one simulated run. Real processes have had passes up to 25 s apart. |
| 6. [5,000 nodes](decisions/simulating-a-continent.md) | Missed. Ten seconds of traffic missed 138 mainland rekeys of 1.09 million. |
| 7. [A million applications](decisions/whole-editions-at-a-million.md) | 198 MiB, and revocations in 0.7 s, but not under approvals. P194 is open. |
| 8. 1,000 nodes on sixty machines | **[Worse than before](measurements/continent.md#again-before-050):** 4.09% of local rekeys missed, from 0.70%, and 302 calls hung. It was one run of `89a8fba2`, with no older build beside it. |

## 72: the proxy and Java

Each point is shown, by [someone else](reviews/proxy.md). On 1,000 connections the proxy carries 1.3 to 1.6 times what stunnel does, so the aim of twice is missed. libFuzzer ran with no sanitizer.

## 73: HSMs and the storage key

Each point is [shown](reviews/features-and-protocol-for-0.5.0.md), with SoftHSM2.

## 74: diagnosis

Each point is shown. [`doctor`](decisions/diagnosis.md) agreed with a drill on 19 of 21 loads, in each of its forms. Where it did not, the drill's longest rekey was within 30 ms of the 200. Stalls over 12 s apart may pass `--config`.

## 75: checks, manual and last build

| Step | State |
|---|---|
| 1. Quick checks | `.ci/quick` exists. **`.ci/run` takes about 30 minutes, against 20.** Some scripts [can still fail](decisions/steady-ci.md) on a stalling host. |
| 2. Code for 0.3.0 | Deleted |
| 3. Lengths | The README, the manual and the changelog are within theirs. Most of what left the manual moved beside the code or to the journal. |
| 4. Figures | [Done](../docs/performance.md). Four are from development builds, and say so. |
| 5. The promises | [257,448 keys under faults](reviews/last-check-0.5.0.md), and only C17 lost any. It led to L2311 and W2310. **It did not judge the 200 ms.** 148 keys that outlived a changed lifetime are not traced. |
| 6. Scripts, audit and seeds | **Not passed.** [The audit](reviews/last-check-scripts-0.5.0.md) exits with 1, for connections that were refused up to 2.2 s after a blackout. 317 of 335 older scripts pass, and four of the rest were not run. Of 100,100 [seeds](reviews/last-check-seeds-0.5.0.md), 36 failed, and many of those are not traced. |
| 7. Upgrades | Six runs went from 0.4.0, back and up again under load, and lost nothing. Each older release's data opens. |
| 8. Installing | The demo passes from a git URL and from the unpacked package, on two cores. **`cargo test --workspace` has not run whole on two cores.** All but the simulator's programs have. |

These checks are looser since `c78fcaa4`, and [a model that wrote none](reviews/changed-checks-for-0.5.0.md#after-c78fcaa4) read each: five scripts repeat a call after a measured stall of the host, S641's waits for an alarm, the search allows for a takeover (T2211), and `doctor.sh` accepts `stalls`. A190's script no longer tries a short cut.

## 78: where the time goes

[The table](measurements/where-the-time-goes.md) is for Tidewater on 118 machines. The typical rekey takes 1.7 to 2.1 times the limit, the slowest 1% nine to twelve times, and a takeover five.
