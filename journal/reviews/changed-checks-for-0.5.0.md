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

## After this review

Nobody has reviewed these.

- **Looser:** seed 450191820 had to pass, and is now [P8](../bugs/P8.md)'s expected failure. It is that bug's own seed, and had passed by timing.
- [T780](../bugs/T780.md) is open again, since S11 has lost its test in virtual time.
