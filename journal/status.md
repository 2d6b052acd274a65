# Status

Where each issue stands after the first round of fixes since 0.5.0. All eight are open. The README lists every [known issue](../README.md#known-issues).

## First

1. **[W3080](bugs/W3080.md): a retry can still get a second key,** after four faults with one bad disk. It is in 0.5.0 too, and has a fix to try.
2. Other losses and wrong answers with no attempt yet: [L2311](bugs/L2311.md), [W2310](bugs/W2310.md), [L2410](bugs/L2410.md), [K2407](bugs/K2407.md), [K3201](bugs/K3201.md), [W2741](bugs/W2741.md) and [W2598](bugs/W2598.md). [S3000](bugs/S3000.md)'s page has a possible loss past 2 GiB of deposits, by reading.
3. **[K3220](bugs/K3220.md) is new since 0.5.0.** It came with P2820's fix, which stays, since one backlog stopping other pairs was worse. Its own fix needs a new message.
4. **[W2321](bugs/W2321.md)'s fix costs availability.** Testers found two cases where it stopped tokens needlessly, and an older script a third. Those are mended, and others are likely.
5. **No tester has tried** the fixes of the HSM's calls or of slow devices, the undoing of P2435's regression, or most fixes of the testers' own finds.

No format has risen. Recorders keep one new fact ([S3221](bugs/S3221.md)). The store has one new record, which only a crash during a copy leaves ([S3090](bugs/S3090.md)).

## Remainders with no test

Each is only described on its page, and still needs an expected failure and its own line among the known issues.

| Page | What is left |
|---|---|
| [W2321](bugs/W2321.md) | **A wrong answer:** after three faults, a retry gets an earlier try's keys. It is known by reading. |
| [P3022](bugs/P3022.md) | Beside a recovery node of 0.5.0, a good key can briefly get a final refusal |
| [S3076](bugs/S3076.md), [S3077](bugs/S3077.md) | Narrow cases in which tokens are still refused |
| [S3090](bugs/S3090.md) | A standby that crashed during a copy cannot go straight back to 0.5.0 |
| [L3064](bugs/L3064.md) | An apply from another directory removes a pod's `gateway.toml` |
| [P3062](bugs/P3062.md) | Java and Rust still judge some rare certificates differently |
| [S3046](bugs/S3046.md) | `tunnel --check` passes a value that strongSwan refuses |
| [W2400](bugs/W2400.md) | Only one of its nine seeds is a test, and 3301676383546 is not traced |

## What the checks lack

- **Not every new test was seen to fail without its fix.** Among those are the tests of W2321, W2851, L2856, K2871, W3020, W3026, P2591, P2823, S2822, S2422, P2437, P2433, P2670, S3090, T2462, W2893, W2895 and W2896.
- Most pages of the smaller fixes state no cost, and no fix's cost was benchmarked by itself.
- A2402, L2405, L2411 and L2414 would not show, and have no test. K2409, P2429, P2436, S2419 and S2427 have no page.
- **Fifteen scripts that go by timing showed their bugs in four runs of four,** so try each as one that must show: A2408, P2430, P2431, P2435, P2455, P2734, S2121, S2421, S2700, S3001, S3002, S3003, W2457, W2891 and W2892. W2892's had failed to once before. P2432's has never shown its bug.
- A second model read each shortened check, and found no limit relaxed. Two cover less. The clients' suite counts conditional tries apart, with a cap of their own. The search no longer calls a copy for a slave that it would not admit, which only the first model confirmed of the daemon.
- Some fixes make a promise weaker: a pair may hold four quotas, a batch's `dec_keys` may wait 100 ms on a full line, tokens may wait an hour after `--stopped`, and a master's extensions lost 23 bytes. W2878 was closed by correcting the manual.

## 80: losses and wrong answers

Every bold bug is fixed, with a test. So are K2322, K2503, K2852, K2875, W2874 and W2763, and the new L3023, K3021, K3024, W3020 and W3026.

| Done when | State |
|---|---|
| 1. Each bug | The bold ones, and those above. W2400 is fixed for six of its seeds. The rest have an expected failure, or a page that says why none would show. |
| 2. The search catches each kind | In part. The order's model fetches by position. The scripted tests restore old disks in mid-call, but the search has not been widened. |
| 3. One record of a key | Not begun. One test of revocation now serves ledgers, estates and deposits. |
| 4. Each key's age | Not begun: K2531, K2403, K2441, K2532, K2853, K2857 and K2450 are open |
| 5. Audit entries | Not begun |
| 6. The README's list | Not met |
| 7. The main job | `drill steady` [missed nothing](measurements/fixes-beside-0.5.0.md) in three runs on 8 cores. It has not run with standbys. |

## 81: stops and backlogs

Every bold bug is fixed, and so are P2823, S2822, S2599, P2593, P2596, P2597, P2502, S2422, S88 and the new P3004. See [chores](decisions/chores.md) and [the quota's overdraft](decisions/quota-overdraft.md).

| Done when | State |
|---|---|
| 1. Each bug | The rest have expected failures. S3000 to S3003, S3078, S3091 and S3220 are new. |
| 2. Both searches require service | `Excuse::QuotaFull` is gone. The gateway's search still counts no quota. |
| 3. A million keys | In virtual time, a bystander missed nothing through a revocation between sites, a lost disk and a new standby. An expiry ran with 307,200 and a move with 256,000. A real retirement was not tried. |
| 4. Memory and disk | Not measured |
| 5. A gateway's bystander | Tested in the gateway's search |
| 6. Sites that cannot be recovered | Refused, or named by `status`. It is a warning, since 0.5.0's commands cannot read a new alarm ([S3075](bugs/S3075.md)). An expired caller is not named after a restart (W2622). |

## 82: overload

S2415, P460, P2670 and P2201 are fixed. P2428, S2420, S11, P3, P4, P410, P560 and P1265 are open, and `unfinished/` has two patches for P2428.

| Done when | State |
|---|---|
| 1. No hang in a reconnection | Met without standbys, though more rekeys fail at once instead. With them, some hundreds of calls still hang (S11). |
| 2. Twice capacity | Our clients are served about twice as much. Other callers gain nothing. Not met. |
| 5. A gateway | It serves about its capacity in time, on a busy host |
| 3, 4, 6 and 7 | Not met, or not measured |

## 83: failover

P2433, S2220 and P2437 are fixed. S2417 and S2416 are better, and still open: see [stalls and silence](decisions/stalls-and-silence.md). A quicker beat for busy machines made short stalls dear, and was undone. S2418, S2700, P2430, P2431, P2432, P2434 and P2435 are open.
None of the five points is met. The heir's patches are in `unfinished/`, and have no model. The 1,000 nodes have not run.

## 84: speed

Not begun. [The fixes cost nothing measurable](measurements/fixes-beside-0.5.0.md) in steady load. Takeovers' tails were longer, and one run of three missed 8 rekeys. That was before P2435's regression was undone, so measure it again.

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
| 1. Testers, pages and expected failures | Eight testers ran. Seven found new bugs, and four found regressions in these fixes, which are mended but for K3220. T780 names 19 bugs whose tests go by timing, where it named one. |
| 2. Fixtures, and the code for 0.4.0 | The fixtures of 0.5.0 are in. That code is not deleted. |
| 3. Fresh seeds | None of 10,000 failed on `749389c6`, the last build. Of 10,000 others on `f24f8afc`, two failed. Both fail on 0.5.0 too, lose nothing, and are listed untraced under [S2424](bugs/S2424.md). |
| 4 and 5. Loose checks | [Listed](reviews/checks-to-restore.md), and not restored. [A model that wrote none](reviews/changed-checks-after-0.5.0.md) read the checks that changed. |
| 6 to 10. The last check | Not due yet. Three upgrades from 0.5.0, back and up again under load, lost no key. |

One tester used five borrowed machines for seven minutes, or 5 core-hours, to escape a busy host. No question of scale had been written down for it, which the rule on clusters requires, so the machines were given back.
