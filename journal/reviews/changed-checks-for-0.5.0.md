# Checks that changed for 0.5.0

A model that wrote none of them read the existing tests, scripts and judges that changed from `a7ea154d` to `fb0d8f3a`, and those changed with the order of commits (S88, S420, P761, P1331 and `half_recorded`). It ran none of them. That order has not landed, so the last three are as they were. The marks of S88 and S420 went all the same, since their seeds pass. The 30 ms case of `two_machines_that_are_equally_short_of_cpu_…` has since been restored.
In unit tests beside the code, it looked only around assertions that were removed.

## Looser, or moved without a traced cause

| Check | Change | Judgement |
|---|---|---|
| `deadlines::two_machines_that_are_equally_short_of_cpu_…` | Its pauses now leave the pulse running | **Looser without need** at 30 ms, which held with whole processes paused. At 120 ms it is an easier case than the one that failed, so it does not show that S11's old case is fixed. S11 stays open. |
| `bad_lines::a_lossy_active_machine_loses_it` | P51 is expected to miss 2 rekeys, where it was 1 | **Looser**, and not traced. The bug's page already gave 1 or 2. |
| S420's seed in `search.rs` | Its mark is gone | Stricter. But one seed that passes, untraced, does not show that the bug is gone. |
| `guarantees::pairs_that_ask_at_one_moment_…` | The round that must fail comes after 1 s, not 3 s | It keeps P761 showing. The rounds that must hold come 2 s sooner, so they are no easier. |

## Looser for a reason

| Check | Why |
|---|---|
| `trail::a_node_whose_recorder_is_too_far_…` | It allows a second try, since L1541's fix refuses the first. It now demands the copy at the reply. |
| K948, K1091, K1092, S1283 and S1301's scripts | They expected traffic in nested layouts, which are now barred. They check the bar, or use disjoint subnets. |
| S1110's script, the test of `enclaves.rs`, and the `astray` column | Deleted with the cutting of allowed IPs. K1091 now checks that those are untouched. |
| `starving::a_starved_standby_keeps_no_slave_waiting_…` | It keeps the pulse, or the standby takes over before the case arises. S797's test covers the whole pause. |
| `large::calls_that_wait_for_a_hung_node_…` | The newcomer now asks for another node, since rooms are kept until the answer. It may not wait at all. |
| The drill's proxy | It does not record round-trip stamps. Only a frame of exactly that form, 18 bytes, is left out. |
| The alert `KeybraidSlowKeys` | It is silent for a site that `KeybraidSlowSite` explains |

## Stricter

- Marks became plain assertions: P799, L1700, L1703, K1521, S88, S460, S797, K948, K1282, S1745, T780, W1264 and L936. Two of L936's cases raise the lifetime before `finalise`, since it is refused afterwards.
- L1541's test has both ends and three distances. Its cut-off case is still expected to fail, as L782.
- `keepers::a_keeper_that_alters_its_pad_…` demands the very key after a recorder has altered a deed, where it took a refusal.
- The drill's partitions cut the pulse too. The gateways' search has more nodes. `.ci/run` and `packaging/test.sh` only gain steps.

## As strict

- P550's script became a Rust test with the same network, seed and 0.1% limit. It also demands no refusal.
- `mid_call` and `released` forge their old records under protocol 5, at offsets one byte further. `half_recorded` skips a wait for a message that is no longer sent.
- K1285 no longer waits for the cut. The tests of `ledger/pages.rs` moved to `storing.rs` with their assertions. The rest are renames and new arguments.

The scripts of L1747, W1561, W1721 and P1331 were deleted for Rust tests. Those were not compared with them case by case.

## From `9f06c6ed` to `a11b3b03`

A model that wrote none of these read every line that was removed from a test, script, rig or judge. In unit tests beside the code, it looked only around removed assertions. Files that only gained tests are not named.

Seed 450191820, which had been marked as [P8](../bugs/P8.md)'s with no review, is now traced to that bug.

| File | Change | Judgement |
|---|---|---|
| `scripted/standbys.rs` | A spreading cut may mark a key if two relays go first, and for a second after it | **Looser**, for a traced cause. The old test held at 17 of 24 start times. The misses at other times are now [P2040](../bugs/P2040.md). |
| `scripted/guarantees.rs` | P761 must show at one of 20 start times, in a round after 1 s | As strict. The rounds that must hold now do so at each start that is tried. |
| `drill/src/rig.rs`, `proxy/bridge.rs` | With over four machines a core, nodes give way to the generator and the proxy | The load, faults and judge are the same. But **such a drill cannot be compared with an earlier build's own drill.** |
| `processes/last_copies.rs` | `north` is no witness in one test, and `west` is restarted until it records at `east` | Same assertions, on a **narrower staging**. The case that it leaves out is a wait by design, and [W2020](../bugs/W2020.md) has its test. |
| `processes/hsm/mod.rs` | `west` must enforce a revocation while its token hangs | Stricter at `west`, although any failed call passes for a 401. It no longer asks `east`. |
| `scripted/delivery.rs` | A cold start must serve a small key, and refuse a large one | Stricter |
| `scripted/mid_call.rs` | Offsets for one more field. A remote batch waits for no first confirmation. | As strict |
| `scripted/restoring.rs`, `supply/recovery.rs`; the scripts of A1960, P195, P212 and S1980 | Marks became assertions. P212's case at 90% went, which that at 99% covers. | Stricter |
| `a788_…py` | The edition is also kept away by slow lines | As strict: the same three checks |
| `p1331_…py` | Deleted for two tests in `mid_call/order.rs` | What is left of the bug must still show. The fix is no longer tried on real processes. |
| `k1744_…py`, `w1262_…py`, `rig/tunnels.py` | More cases, and a state directory for `--check` | Stricter |
| `packaging/test_kubernetes.py`, `.ci/run` | A real API server, and no second `apply` after a renewal | Stricter. It waits for the pod to save its renewal before it takes the volume. |
| `check/src/service/`, `checker.rs`, `sim/src/world/device.rs`, `links/` | Allowances go by the longest burst of any link | The same for every existing scenario. One satellite link widens them for a whole network. |
| `sim/src/world/`, `agenda.rs`, `scenario/mod.rs` | Work moved off the ordering thread. A sync may be heard of at the next turn. | By reading, the same checks. The second follows the daemon. |
| `history/src/tally.rs` | A test of when to save is deleted with that rule | `an_idle_machine_saves_each_sample` is stricter |
| `report/src/tests.rs`, `engine/calls.rs`, `wireguard_file.rs`, `hsm/module.c`, `dashboard/tests/support` | New columns, arguments and orders | As strict |

The model that read those wrote these, so they need another's review:

| File | Change |
|---|---|
| `check/src/safety/answers.rs`, `sim/src/search/disks.rs` | **Looser:** two false alarms past the fault budget ([T2142](../bugs/T2142.md)) |
| `sim/tests/search.rs` | The seeds of S60, P8 and S796 may fail for their bugs, but need not. Scripts must show those. |
| `scenarios/thin_supply.rs` | **Looser** for its first network, at 0.5%, which it shows to fail without the fix. P550's 0.1% limit is now for the sum of eight. One network's figure ranged from -0.18% to 0.23% over three seeds, before this round too. |
| `sim/src/search/trial.rs` | **Looser:** the minute of moving on begins once read keys are back after a lost disk, or 90 s later at most. Seed 1458 needs that. |
| `processes/harness/`, `daemon/mod.rs`, `t782_refusals_waited_out.py` | Stricter ([T782](../bugs/T782.md)) |

## The rest, up to `c78fcaa4`

A model that wrote none of these read each file's whole difference from 0.4.0, or the commit that is named. It ran none of them for this.

| File | Change | Judgement |
|---|---|---|
| `check/src/wire/stock.rs` | It knows each node's masks, and follows deposits and the owners that a destination is told | Stricter. A masked wrap had only to differ from its key, and must now unwrap to it. The unit test keeps each kind of wrong wrap, and adds three. |
| `scripted/delivery/resending.rs` | L21's expected failure is deleted | Stricter. It only showed the bug. `delivery/blind.rs` and `processes/skip.rs` assert the fix. |
| `interop/second_fetch.py` | A second fetch must be served, and one after a shown reading refused | The rule changed (L1490), so the old check had to go. The new one is stricter: it has no retry and no timing. It does not check the repeat's mark, which these clients hide. |
| `gateway/src/book/tests.rs` | A changed checksum no longer drops a row. A changed or missing seal does. | As strict. The seal covers every column that the checksum did. The checksum counts only after a run of 0.4.0, and a new test has that. |
| `sim/tests/search.rs` (`88b5a51c` to `872c1017`) | Five more seeds must pass | Stricter. W2145's seed is weak evidence, as its page says. |
| `sim/tests/search.rs` (`13b503e6`) | Four seeds need not show their open bugs | As strict about any other failure. As before, any number of missed rekeys passes in P8's two seeds. |
| `search/recovery.rs`, `trial.rs` (`5201a7e2`) | The minute of moving on waits up to 90 s for restored keys | **Looser,** for a traced cause, and bounded. It waits only while a node awaits a collected key, and judges as before once the 90 s are over. No check is left on how soon such keys come back within that time. |
| `scenarios/thin_supply.rs` (`a1f56be7`) | P550's own network has a limit of 0.5%, and must exceed it without the fix | Stricter than the sum alone, which hid the bug. **Looser than the first script's 0.1%** for that network, so a return of under half of the 1.2% would pass. |

## After `c78fcaa4`

The same model read every line that a later commit took from a test, script or judge.

| File | Change | Judgement |
|---|---|---|
| `bugs/rig/stalls.py`, and the scripts of P4, P12, P44, S20 and S39 | A call that ran out of time is made again | **Looser** on a host that stalls. It needs a real-time watcher to have lost a core for 50 ms during that call, happens twice at most, and is printed. No wrong answer, shortage or hang is repeated. |
| `s641_…py` | It judges `status` once the home has missed its witnesses | **Looser** by up to 1.5 s, which the bug's page now states |
| `sim/src/search/trial.rs` | A start during the minute of moving on adds 20 s, twice at most ([T2211](../bugs/T2211.md)) | **Looser,** for a traced cause. The manual's allowance for a crash rose from 10 to 24 s with it. Other seeds are judged as before. |
| `examples/doctor.sh` | A risk named `stalls` may come with the expected ones | **Looser:** it would not show a false `stalls`. Unit tests have that verdict both ways. |
| `k677_…py`, `s23_…py`, `editions/deltas.rs` | A new ID at each try; one core until just before the expiry; more copies removed | As strict. Only the stagings changed. |
| `s1020_…py`, `scripted/counts.rs` | What they asserted is now marked as S2272 and W2270 | As strict. Each must still fail in the way that it asserted. |
| `many_read_keys.rs`, `w2124_…py` | Marks became assertions, and there are more cases | Stricter |
| `a190_…py` | The cut lasts 3.5 s before it heals | A **narrower staging**, with the same assertions. Before that a far stock may serve, as the manual says. |
| `s11_…py` | Its machines get a turn in each 600 ms, not 200 | It must show an open bug, and now does so in an easier case |
