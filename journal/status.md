# Status

Where each issue stands, on the way from 0.4.0 (`e6b9ed0f`) to 0.5.0.

## First

1. [A1960](bugs/A1960.md): a machine whose HSM is away goes on serving revoked applications. It came with the HSM.
2. **This build is [slower than 0.4.0, and worse at takeovers](measurements/first-redesigns-after-0.4.0.md).** Tidewater takes 23% more CPU and nearly twice the wait. The takeover drill misses more, and calls hang, in one run before any fault. No cause is traced.
   `a7ea154d` missed 4 and 7 with files in memory, and `f32312dd` [11 to 103,043](decisions/pulse.md), so bisect from there. The new shedding and pacing of handshakes are the first suspects. For the CPU they are L1260's syncs, the histograms and locked memory.
3. [The commit order](decisions/commit-order.md) has landed. See 69.
4. Run fresh seeds. Only those that the tests pin have run on this code.
5. A stop with no page yet: a node on an empty disk, with two of its three witnesses up, is sometimes not admitted for 11 s or more. `a_node_that_has_lost_its_disk_does_not_retire_before_its_keepers_have_answered` shows it in one run of six with twelve copies on two cores, at `a7ea154d` too. **It can fail CI.**

## 67: use no key twice, lose none, give no wrong answer

The README lists no loss, leak or wrong answer but the nine limits. K948, K1282, K1521, K1741, L936, L1541, L1700, L1703, L1747, W1264, W1561 and W1721 were fixed before any speed work, and so was L1800.

| Done when | State |
|---|---|
| 1. Tests, and someone else has tried to break each change | Partly. [A tester](reviews/store-and-takeovers.md) had the store, takeovers and the upgrade, for 20 minutes and without approvals. Nobody has tried the fixes to tunnels, gateways and lifetimes, or a far recorder's second try. [Fifteen narrower cases](reviews/changed-checks-after-0.4.0.md#closed-with-a-narrower-case-left) have no test, and are not among the nine. |
| 2. Sending before a commit is ruled out by type | For messages and replies. [The outbox](decisions/outbox.md) lists what no type holds. |
| 3. Only the nine limits are left | As listed, but for A1960 and those narrower cases |
| 4. The judges, and 30,000 fresh seeds | T780 and T782 are open. **No fresh seeds have run.** |
| 5. The main job runs | `drill steady` missed nothing on 8 quiet cores, in three runs. With standbys and tokens it missed nothing on 16, in one run each with 5 and 10 ms syncs. |

- L1541's fix has a cost: with a far, slow recorder a first try gets `overloaded`, and the second is served. Its first form let IDs fall, which the search caught. The mend has no scripted test, and nor has that of an underflow in `on_owner_returned`. Two more places were suspected of that underflow by reading: `on_read_away` and `believe`.
- **Some of those were closed in part by a weaker promise.** L1541's cut-off case is not fixed: it widens the limit L782 to audit entries. W1264 left three miscounts as limits in `docs/history.md`. K490 and K960 left theirs in `docs/tunnels.md`.
- L1747: the reserve still goes when witnesses restart together. That is now counted and logged.
- K1741's fix widens S1742.
- S88 and S420 were closed because their last seeds pass. Neither was traced, and no others were sought.
- Of the outside scripts, K1481's can no longer hold, since it forbids a repeat. Neither whole set has been run.

## 68: takeovers and overload

None of the six points is met.

| Part | State |
|---|---|
| [A backlog](decisions/takeover-with-a-backlog.md) | With a million keys a kill costs 97 ms, a hand-over 295 ms and a restart of both machines 4.8 s, in single runs. P1400 and S1820 are fixed. S1820 has no test in CI. |
| [Busy or dead](decisions/pulse.md) | Built. S797 is closed, and the drill shows no gain. |
| The drill | Worse than 0.4.0: see above. |
| [Past capacity](decisions/overload.md) | With standbys, late calls fell from 5–7% to 2–4%. Half of capacity is served, against 70%. Slower handshakes now fail `bench reconnect`'s 5 s. |
| Not tried | Points 2 and 5, five times capacity, a machine lost at every site, refusing handshakes, and P3, P51, P52, P460, P560, P1265 and S90 |

## 69: one commit order

Not landed. The patch applies to `a1c3c02d`, and has its decision and its model. In the simulator it halves the median at 5 and 10 ms syncs, and overlapping commits from 2 ms gives over half of that gain. It orders steps by receipts, in place of the study's rules A to E.

Before it lands, trace seed 579 (**a loss**), 962 and 1458, which fail with it and pass without. Nobody else has tested it. Points 2, 3 and 5 are not met by it. Of `Ledger`'s 214 methods, 56 have moved to other types.

## 70: twice the rate

Missed so far: in one run, `four-cores` gave 0.84 of 0.4.0's rate, and 1.2 with standbys and tokens. [A log record for each commit](decisions/log-records.md) landed, and a key takes 400 to 900 bytes, from 1,200 to 1,600. `bench hub` exists, and serves about 25,000 rekeys a second on 8 cores, of which it uses 2.4.
[Ticks and a thread for the engine](decisions/threads-and-ticks.md) lost. [Shards](decisions/shards.md) are designed, and not built.

Most changes to speed were not timed alone: the parts of the log record, the shedding, and the work on takeovers.

## 71: a continent

[Four of the study's five steps](decisions/slow-pairs.md) landed, in a changed form, each tried on one or two seeds. P799 and P550 are closed. Two cities refuse nothing at 95% over 90 minutes, and a far pair's p99.9 is 2.5 ms with jitter.
Still to do: the bound with second lanes, fair queues, shared checks, satellites, 350 and 5,000 nodes, a million applications, overseas pairs, and Tidewater's other four seeds.

## 72: the proxy and Java

Built, and [reviewed](reviews/proxy.md), although nobody else has read `crates/exchange` again or run libFuzzer. The proxy carries 1.5 times what stunnel does, against an aim of twice on 1,000 connections. It added under 0.2 ms in two runs of three. [S1980](bugs/S1980.md) is open. The Java client's budget for second tries has no test.

## 73: HSMs and the storage key

Built. A1960 is open. A node once crashed in SoftHSM2's thread as it stopped. It now waits for its token's calls, but that cause is inferred, and has no test. Point 2 is not shown: nobody else has tried an HSM with recovery sites, replacement, approvals or the upgrade. Locked memory costs 11% to 22% more of it.

## 74: diagnosis

Built, and not yet tried by anyone else. A pod that loses its volume comes back only if the manifests were applied again after a renewal. `doctor`'s formula was refitted to seven drills, which were not run again, and none had a starved CPU.

## 75: checks, manual and last build

| Step | State |
|---|---|
| 1. Quick checks | `.ci/quick` exists. `.ci/run` takes about 26 minutes, against 20. |
| 2. Code for 0.3.0 | Deleted |
| 3. Lengths | The README and the changelog are within theirs. The manual is about 4,800 words over. |
| 4 to 8 | To do. `docs/performance.md` still has earlier releases' figures, and the version is still 0.4.0. |

[The review of changed checks](reviews/changed-checks-for-0.5.0.md) lists those that are looser.
