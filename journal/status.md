# Status

Where each issue stands after a round of fixes and a round of work on speed since 0.5.0. All eight are open. The README lists every [known issue](../README.md#known-issues).

## First

**[The last benchmark](measurements/speed-beside-0.5.0.md) found three things worse than in 0.5.0,** too late to trace. None has a page or a test yet.

- One of two quiet runs of `drill takeovers` missed 21,169 rekeys, and 379 calls hung. The other missed 643, and 0.5.0 missed 1,341 and 30.
- `bench handshakes` served 0.42 of what 0.5.0 did, in both runs. It overloads both.
- `bench overload` missed 143 critical rekeys in one run.

Then:

1. **[W3552](bugs/W3552.md):** a collected key can still be recorded as `expired`. Its page has a small fix, which nobody has tried.
2. [W2598](bugs/W2598.md) has an argument that no fix is possible, and no attempt. [L3481](bugs/L3481.md), [A3482](bugs/A3482.md) and [W3483](bugs/W3483.md) were split from older pages, and have no attempt.
3. **No tester has tried** the last fixes of [W3530](bugs/W3530.md), of P3570 to P3572, or of L3550, L3551 and L3553. Nor has one tried the profile-guided programs, K3201, K2407, L2410, W2741 or S3000 on real processes, the HSM's calls or slow devices.
4. **[W2321](bugs/W2321.md)'s and [W3080](bugs/W3080.md)'s fixes cost availability.** Nineteen cases with witnesses down, restarted or emptied showed no needless refusal.

The protocol is now 7 and the store's format 8, behind the one gate `AFTER_0_5`. Neither may rise again before 0.6.0.

## Remainders with no test

Each is only described on its page, and still needs an expected failure and its own line among the known issues.

| Page | What is left |
|---|---|
| [L3553](bugs/L3553.md) | **A loss,** by reading: entries that are fetched again can turn a full trail over, which erases its starts, stops and gaps |
| [L2311](bugs/L2311.md), [L3551](bugs/L3551.md) | **Losses:** a second disk that goes before the copy has ended, which takes up to ten hours and which only the log reports; a witness that asks too early; a retired node's own entries |
| [K3220](bugs/K3220.md) | Keys can be served late while their source is silent, or for 4 s after their destination starts |
| [W2321](bugs/W2321.md) | Deeds that 0.5.0 made keep the wrong answer after three faults |
| [P3022](bugs/P3022.md) | Beside a recovery node of 0.5.0, a good key can briefly get a final refusal |
| [W2400](bugs/W2400.md) | Only one of its nine seeds is a test, and 3301676383546 is not traced |

## What the checks lack

- **Not every new test was seen to fail without its fix.** Among those are the tests of W2321, W2851, L2856, K2871, W3020, W3026, P2591, P2823, S2822, S2422, P2437, P2433, P2670, S3090, S3077, S3000, L2311, T2462, W2893, W2895 and W2896, and the node's tests of admission.
- Most pages of the smaller fixes state no cost, and no fix's cost was benchmarked by itself.
- A2402, L2405, L2411 and L2414 would not show, and have no test. P2429, P2436, S2419 and S2427 have no page.
- **Fourteen scripts that go by timing showed their bugs in four runs of four,** so try each as one that must show: A2408, P2430, P2435, P2455, P2734, S2121, S2421, S2700, S3001, S3002, S3003, W2457, W2891 and W2892. W2892's had failed to once before. P2432's has never shown its bug.
- A second model read each shortened check, and found no limit relaxed. Two cover less. The clients' suite counts conditional tries apart, with a cap of their own. The search no longer calls a copy for a slave that it would not admit, which only the first model confirmed of the daemon.
- [Other models reviewed](reviews/changed-checks-for-speed.md) the checks that the work on speed changed. The judge now lets a key be renumbered twice ([T3303](bugs/T3303.md)), and should also require that two runs did it. P51's test sits at 7 misses against a limit of 8, so a change of timing may fail it.
- Two tests of 0.4.0's gate were deleted from `many_leftovers.rs`, one of them L1703's, and no review covers that. The review names neither `rolling.rs` nor `damage.rs`, which changed with the formats. `shedding.rs` is slightly looser.
- **The rules past capacity are new costs, and close no issue.** Normal calls may wait 150 ms where they waited 130. A caller that retries despite a pause has its refusals held up to 160 ms, and can go 15 s without a key. A standby refuses second tries while its partner has a queue.
- Some fixes make a promise weaker: a pair may hold four quotas, a batch's `dec_keys` may wait 100 ms on a full line, tokens may wait an hour after `--stopped`, and a master's extensions lost 23 bytes. W2878 and [W3300](bugs/W3300.md) were closed by correcting the manual. Huge pages cost the programs' address 9 of its 28 random bits.

## 80: losses and wrong answers

Every bold bug is fixed, with a test. So are K2322, K2503, K2852, K2875, W2874 and W2763, W2741, L2410 and K2407, and the new L3023, K3021, K3024, K3201, K3220, W3020, W3026, W3080 and W3301.

| Done when | State |
|---|---|
| 1. Each bug | The bold ones, and those above. W2400 is fixed for six of its seeds. The rest have an expected failure, or a page that says why none would show. |
| 2. The search catches each kind | In part. The order's model fetches by position. The scripted tests restore old disks in mid-call, but the search has not been widened. |
| 3. One record of a key | Not begun. One test of revocation now serves ledgers, estates and deposits. |
| 4. Each key's age | Not begun: K2531, K2403, K2441, K2532, K2853, K2857 and K2450 are open |
| 5. Audit entries | L2311 and W2310 are fixed, but for W3552 and the remainders above |
| 6. The README's list | Not met |
| 7. The main job | `drill steady` [missed nothing](measurements/fixes-beside-0.5.0.md) in three runs on 8 cores. It has not run with standbys. |

## 81: stops and backlogs

Every bold bug is fixed, and so are P2823, S2822, S2599, P2593, P2596, P2597, P2502, S2422, S88 and the new P3004. See [chores](decisions/chores.md) and [the quota's overdraft](decisions/quota-overdraft.md).

| Done when | State |
|---|---|
| 1. Each bug | The rest have expected failures. S3000 is fixed. S3001 to S3003, S3078, S3091, S3220 and S3480 are new. |
| 2. Both searches require service | `Excuse::QuotaFull` is gone. The gateway's search still counts no quota. |
| 3. A million keys | In virtual time, a bystander missed nothing through a revocation between sites, a lost disk and a new standby. An expiry ran with 307,200 and a move with 256,000. A real retirement was not tried. |
| 4. Memory and disk | Not measured |
| 5. A gateway's bystander | Tested in the gateway's search |
| 6. Sites that cannot be recovered | Refused, or named by `status`. It is a warning, since 0.5.0's commands cannot read a new alarm ([S3075](bugs/S3075.md)). An expired caller is not named after a restart (W2622). |

## 82: overload

S2415, P460, P2670, P2201 and P3390 are fixed. P2428, S2420, S11, P3, P4, P410, P560 and P1265 are open. [Refusals are cheaper, and the admitted rate is bounded](decisions/cheap-refusals.md). The last benchmark served 67% and 80% at twice capacity, or 56% and 57% with standbys. The figures below are single runs on a busy host.

| Done when | State |
|---|---|
| 1. No hang in a reconnection | Met without standbys, though more rekeys fail at once instead. With them, some calls still hang (S11). |
| 2. Twice capacity | Not met. Without standbys, callers that ignore hints get 63% to 70%, and those that retry 43%. **The one run with standbys and tokens was worse than before, at 36% against 83%,** so repeat it first. |
| 3. Five times | Our clients got 99% without standbys. A quarter of the CPU was not run. |
| 5. A gateway | It serves about its capacity in time, on a busy host |
| 4, 6 and 7 | Not met, or not measured |

A refusal takes about 28 µs, where the aim was 16.

## 83: failover

P2433, P2431, S2220 and P2437 are fixed. [An heir starts with bound keys](decisions/earmarked-keys.md), so its first key takes six round trips where it took twelve.
S2416, S2417, S2418, S2700, P2430, P2432, P2434, P2435 and the new P3302, P3420 and P3590 are open. None of the five points is met.

- The silent standby that keeps its right to take over now has a model, in `models/heirs.rs`, and is not built. It would have saved a site twice on separate machines.
- At 70% of the peak, kills and pauses missed 1,285 and 4 rekeys on a quiet host, where 0.5.0 missed 13,188 and 7,567. One run on a busy host missed 14%. Stalls missed 88, 5,329 and 8 against 378, 0 and 0 before, so a regression is not ruled out. Half of the peak was not run.
- The 1,000 nodes have not run.

## 84: speed

| Target | State |
|---|---|
| Simulated medians | [Met](decisions/round-trips.md): 11.0 ms without tokens, and 13.6 with them |
| 1.5 times the limit on separate machines | [Missed](measurements/where-the-time-goes-after-0.5.0.md): 1.8 to 2.6, on starved hosts |
| 0.7 of Tidewater's CPU | [Missed narrowly](measurements/speed-beside-0.5.0.md): 0.71 in the package, with or without standbys. The code alone gives 0.98 and 0.93. |
| 1.4 times `four-cores` | Missed: 1.29 and 1.33 in the package. The code alone gives 1.04 and 1.16. |
| No other case slower | Missed: `handshakes` gives 0.42, and `slow-sync` takes 5% more CPU. Without standbys only the package is as quick as 0.4.0. |
| 20,000 fresh seeds | Eight failed on `de32b908`. Four were the judge's error ([T3303](bugs/T3303.md)), and pass now. P3590, P3591, P3592 and S3593 are untraced, lose nothing, and pass on 0.5.0. |

Each change's own gain is in [round trips](decisions/round-trips.md), [wakings](decisions/wakings.md), [the work for each rekey](decisions/work-for-each-rekey.md) and [the build](decisions/profile-guided-build.md). Many rest on one or two runs, and the changes to refusals and second tries were not all timed apart.

## 85: supply

Not begun. Each bug has a page and an expected failure.

## 86: the proxy, clients, HSMs, pods and tools

| Done when | State |
|---|---|
| 1. The proxy | Its listed bugs are fixed, but for W2412. It has no random test beside a direct connection, though a tester ran one. |
| 2. HSMs | S2731, S2732 and S2738 are fixed, and S2736 in part. Calls have no queue yet. S2733, S2121, P2628, P2630 and P2737 are open. |
| 3. One suite for the clients | It has the bad certificates, dead connections and hints. P2734 is open. |
| 4. Bundles and manifests | L2870, W2625, S2620, S2626, S2730 and S2735 are fixed. S2740, W2741 and K3092 are open. No test draws random commands. |
| 5. The tools' answers | W2621, W2623, W2760 to W2762, W2876, W2893 and W2895 to W2897 are fixed. W2622, W2413, W2890 to W2892 and W2894 are open. |
| 6. The manual | Only what the fixes outdated, and W2878 |

## 87: testing

| Step | State |
|---|---|
| 1. Testers, pages and expected failures | Twelve testers have run, and eleven found new bugs. The four who tried the work on speed found five regressions (K3510, W3530, L3553, P3570 and P3571), which are mended. T780 names 19 bugs whose tests go by timing, where it named one. |
| 2. Fixtures, and the code for 0.4.0 | The fixtures of 0.5.0 are in, and a peer before a finalised 0.5.0 is refused by name. `AFTER_0_4` is still in 22 files, and the four fetchers of deeds are not yet one. |
| 3. Fresh seeds | The latest 20,000 are under issue 84. None of 10,000 failed on `749389c6`. Of 10,000 others on `f24f8afc`, two failed. Both fail on 0.5.0 too, lose nothing, and are listed untraced under [S2424](bugs/S2424.md). |
| 4 and 5. Loose checks | [Listed](reviews/checks-to-restore.md), and not restored. [A model that wrote none](reviews/changed-checks-after-0.5.0.md) read the checks that changed. |
| 6 to 10. The last check | Not due yet. Three upgrades from 0.5.0, back and up again under load, lost no key. |

One tester used five borrowed machines for seven minutes, or 5 core-hours, to escape a busy host. No question of scale had been written down for it, which the rule on clusters requires, so the machines were given back.
