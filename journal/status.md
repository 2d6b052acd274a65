# Status

Where each issue stands at release 0.6.0. None is wholly met. The README lists every [known issue](../README.md#known-issues).

## First

1. **Losses and wrong answers with no attempt.** The last check found most of them once the code was frozen.
   - [L4260](bugs/L4260.md): behind a far recorder, a key that waited for a second try ends early. 0.5.0 has it too.
   - [K4225](bugs/K4225.md): a master's reply can lack the single-path mark. [K4221](bugs/K4221.md) gives a read key again, and [K4223](bugs/K4223.md) and [K4224](bugs/K4224.md) let one outlive its end. Only the simulator has shown these.
   - [L4043](bugs/L4043.md): a dead site's retirement leaves its waiting keys on one disk. It now raises an alarm, which is no fix.
   - [K4143](bugs/K4143.md), [L3481](bugs/L3481.md) and [K2445](bugs/K2445.md). The last two have only an argument.
2. **Worse than 0.5.0.**
   - [P4162](bugs/P4162.md), the cost of [L3881](bugs/L3881.md)'s fix, and [S4100](bugs/S4100.md), the heir's. Both refuse calls that 0.5.0 served.
   - [P4000](bugs/P4000.md): past the door's capacity, callers that dial for each call get fewer rekeys.
   - [The release's benchmark](measurements/release-0.6.0.md): **past capacity, service is erratic and critical rekeys can be missed** ([P2428](bugs/P2428.md#since-bursts-are-spared)). `50000-2-hops` serves 0.82 to 0.92 as much, and `large-keys` 0.95. None of those has a test of its own.
3. **Attempts that failed** are on their pages: L2452, K3684, W2598, W3681, W3787 and P2438.

The protocol is 7 and the store's format 8, behind the one gate `AFTER_0_5`.

## What the checks lack

- A model that wrote none of them read [the checks that changed](reviews/changed-checks-for-0.6.0.md). **Five are weaker,** each with its reason there: those of S3703, K3661, P3600 and P3606, and the search's `left_behind`. So are the older ones of P3302 and P51.
- Nobody else has read three later changes. A seed that passed before is now expected to fail, as [P4082](bugs/P4082.md). The last check's seeds are pinned, and L4260 and P4261 have tests.
- [An earlier reading](reviews/changed-checks-at-the-limits.md) found weaker checks of W2890, P2628, P2630 and the simulator's `confirmed_at`, which stand. Those of P4 and P410 stand too: their strict form is only a measurement, since a slower host fails it. [Older ones](reviews/checks-to-restore.md) were not restored.
- **Not every new test was seen to fail without its fix.** Among those are the tests of S4044, W4060, W4161, W4020, P3590, S2700, S3003, W2890, W2321, W2851, L2856, K2871, W3020, W3026, P2591, P2823, S2822, S2422, P2437, P2433, P2670, S3090, S3077, S3000, T2462, W2893, W2895 and W2896, and most of the audit trail's.
- **A change of timing may fail these:** the pinned seeds of open bugs, P51's and P2797's tests, `slow_lines.rs`, and the local shortage's scenario, which passes at its limit of 80%. P4080's rule was kept off links with no normal traffic, since it redrew P2797's seed to below its limit. Run the simulator's three suites before CI.
- No fix's cost was benchmarked by itself.
- [K2404](bugs/K2404.md)'s fix leaves a race in which two tokens both get a key, marked. A tester met it in 2 of 80 tries. It has no test, and so no line among the known issues.
- A2402, L2405, L2411 and L2414 would not show, and have no test. P2429, P2436, S2419 and S2427 have no page. L1703's test should come back for 0.5.0.
- The scripts of A2408, P2430, P2435, P2455, P2734, P3420, S2121, S2700, S3001 and S3002 go by timing, and so cannot fail.
- Some fixes make a promise weaker: a pair may hold four quotas, a batch's `dec_keys` may wait 100 ms on a full line, tokens may wait an hour after `--stopped`, a key may last one more lifetime after a restart, and a master's extensions lost 23 bytes. A site whose standby is over 60 ms away has no cover. Huge pages cost the programs' address 9 of its 28 random bits. The changelog has the rest.

## 80: losses and wrong answers

| Done when | State |
|---|---|
| 1. Each bug | All the bold ones, and most others. See above for what is left. |
| 2. The search catches each kind | In part. It checks each key's end, and has seeds with stalls. It does not restore a disk from each commit of a call. |
| 3. One record of a key | [Done](decisions/ages-of-keys.md). Expiry stays outside its test of whether a key is dead. |
| 4. Each key's age | Done after `finalise`, but for K4040 to K4042, K4223, K4224 and L4260 |
| 5. Audit entries | The known losses and false `expired` are fixed. W3681 and W3787 are left. |
| 6. The README's list | Not met |
| 7. The main job | See [performance](../docs/performance.md) |

## 81: stops and backlogs

Every bold bug is fixed. See [chores](decisions/chores.md), [the quota's overdraft](decisions/quota-overdraft.md) and [serving before the deeds](decisions/serving-before-the-deeds.md).

| Done when | State |
|---|---|
| 1. Each bug | S3220's attempt failed. S3001 and S3002 were only read. S2425, S3480, S2424, S1742, S1743, S2454, P2455, P3200 and S3760 have no attempt. |
| 2. Both searches require service | `Excuse::QuotaFull` is gone. The gateway's search still counts no quota. |
| 3. A million keys | In virtual time, a bystander missed nothing through a revocation between sites, a lost disk and a new standby. An expiry ran with 307,200 and a move with 256,000. A real retirement was not tried. |
| 4. Memory and disk | The creep is fixed, and so is [the growth at a restart](bugs/S4044.md). No run has had a cap. |
| 5. A gateway's bystander | Tested in the gateway's search |
| 6. Sites that cannot be recovered | Refused, or named by `status`. An expired caller is not named after a restart (W2622). |

## 82: overload

[An overload is met earlier](decisions/meeting-an-overload.md), and a burst is no longer taken for one (P3606, P4102, P4103). P560 and P1265 are fixed. [Performance](../docs/performance.md) has the figures.
**Its targets for what is served are missed, and that fix seems to have made an overload worse.** `reconnect` hangs no call. [The measurement](measurements/past-capacity.md) says what stands in the way: a refusal's cost allows callers that retry about 42%.
P2428, S2420, S11, P3, P3604, P3605 and P4000 are open.

## 83: failover

| Done when | State |
|---|---|
| 1. Stalls and cuts | [A silent standby is an heir](decisions/stalls-and-silence.md#the-heir), and the search requires that. A call that needs a new key gives it up (S3620), so the first scripts of S2417 and S2418 still fail now and then. Gateways name none (S3621). S2700 is fixed but for machines with one core. P2433's script of a pause holds only on quiet cores. |
| 2. `drill takeovers` | Not met. [It can collapse on a disk](bugs/S11.md), as 0.5.0 does, and the cause is not traced. |
| 3. Half of the peak | One run on a busy host: kills and pauses missed 8, hung disks none, and stalls 786 |
| 4. Slow lines | P3800 and S3703 are fixed. A first stall of 60 ms still costs the cover for a moment. |
| 5. 1,000 nodes | [Run](measurements/continent.md#again-after-050) on an earlier build, beside 0.5.0. Every change was saved. The other three targets were missed, and far refusals were worse. Revocations and moves double the machines' CPU, which is not traced. |

P2430, P2432, P2434, P2435, P3302, P3420, P4021, P51, P52 and S4100 are open.

## 84: speed

| Target | State |
|---|---|
| Simulated medians | [Met](decisions/round-trips.md) |
| 1.5 times the limit on separate machines | [Missed](measurements/where-the-time-goes-after-0.5.0.md), on starved hosts and an earlier build |
| CPU, `four-cores`, and no other case slower | See [performance](../docs/performance.md) |

## 85: supply

P2790, P2792 to P2796, S76, S3593, P4080 and P4081 are [fixed](decisions/refusing-while-there-is-key.md). P2791 and P2797 are better, and open. P531, P1331 and P2456 are traced. P7, P530, P2438, P3640, P3641, S3642, P4082 and P4220 are open too.

| Done when | State |
|---|---|
| 1. The five seeds of each case | Not met: P2791 holds on three of six |
| 2. A lasting shortage | Not met. In an overload of a whole network, quiet pairs lose 6% to 8%, and the worst flow gets 38% to 64%. |
| 3. After a rush | Not met. Refusals of bulk last up to 39 s. |
| 4. A refusal's reason | Met on lines of 30 ms |
| 5. Tidewater | One simulated run with a head start of 10 s missed nothing. So did two at 97.2% and 97.3% of the bound, on a build with the release's rules of supply but not its other last fixes. |

## 86: the proxy, clients, HSMs, pods and tools

| Done when | State |
|---|---|
| 1. The proxy | Its listed bugs are fixed. It has no random test beside a direct connection. |
| 2. HSMs | Fixed, but for S2121 and a part of P2737. Only signatures between nodes have a queue. |
| 3. One suite for the clients | It has the bad certificates, dead connections and hints. P2734 and P3680 are open. |
| 4. Bundles and manifests | L3481 is open, and S2740 for a network that has never run. No test draws random commands. |
| 5. The tools' answers | W2622, W2413 and W2270 are open |
| 6. The manual | Most contradictions are settled, and it has steps for an expired machine certificate. The runbooks say what differs under approvals, but are not run so. Some of the core's words remain. |

## 87: testing

| Step | State |
|---|---|
| 1. Testers | Twenty-eight have run. The last ones still found new bugs. |
| 2. The code for 0.4.0 | The fixtures of 0.5.0 are in. `AFTER_0_4` [remains](decisions/upgrades.md), and the four fetchers of deeds are not one. |
| 3 and 7. Fresh seeds | **[23,250 ran](reviews/last-check-seeds-0.6.0.md) on the release's code, of the 100,000 that are asked for,** and nine failed. Five more failed among 25,200 on two builds just before. None lost a key, and each has a page. K4227's cause was not found. |
| 4 and 5. Loose checks | [Listed](reviews/checks-to-restore.md), and not restored |
| 6. A record of clients | [25 runs](reviews/last-check-0.6.0.md) showed no mismatched or reused key, and no fallen ID. They found L4260 and P4261. One missing `delivered` entry, 14 late or refused calls and four unserved pairs are not traced. |
| 7 to 9. Scripts, the audit, upgrades and installing | [Four upgrades held, and so did installing from git](reviews/last-check-scripts-0.6.0.md). Of the first scripts, 268 of 293 hold, and 6 were not run. **The audit exits with 1.** That was on ten saturated cores, and is not traced. A second run, on 16, exited with 0. The README's test command was not run on two cores. |
| 10. The README and the manual | The promises and figures are this release's. **The manual has grown by 3%,** although its [finer rules](decisions/finer-rules.md) have moved out. |
