# Checks changed since 0.3.0, reviewed

Models that wrote none of the changes read each test, judge and script that lost or changed lines between `39c58c8e` and `b12095bd`, and `.ci/run`. They judged by reading, and ran no Rust test.
This page lists the checks that are still looser. Every other one is as strict or stricter, or has been restored.
[Those of unseen keys](unseen-keys.md) have their own review.

## Looser

| Check | What passes now | What restores it |
|---|---|---|
| `search.rs`, seed 9895689651336 | Any number of late answers, however late. The seed had to pass, and failed once [L1081](../bugs/L1081.md)'s fix had moved its timing. | Fix [P1265](../bugs/P1265.md), and demand that it passes |
| `p460_*`, its staged script | A real node that leaves callers waiting all through a lasting flood. That script was replaced when it held, so only a unit test of the door's queue has the fix. The new one counts its own pauses of the node as waiting. | Put `a_flood_that_keeps_ahead` back, as fixed. Count only the node's running time in the new one. |
| `processes/moves.rs`, `a_key_that_a_retired_node_delivered…` | A query that never says `unknown`, in any run where a recorder that stays has a `delivered-copy`. It is right to allow such copies, but chance now picks the case. | Keep both cases, and choose the retired nodes' witnesses for each |
| `l684_pull_forgets_a_recovery.py` | Perhaps the bug itself. Since [W1190](../bugs/W1190.md)'s fix a first `recovery` begins a stay, and the losing side needs most of west's witnesses. That staging was not seen to fail without L684's fix, and the seeded script reaches the case less often. | See it fail without that fix |
| `w725_*` | Eight keys too many for each unplanned change of role, and one for each failed call, with no bound on either. Release 0.3.0 fails it, and two tests in virtual time are exact. | Bound both |
| `busy_pair.rs` | A standby that cannot leave a busy site with two keepers. The test now has a bare key, as it should, but only one keeper. | Run both networks |
| `delivery/quota.rs`, `keys_that_a_slow_disk_kept…` | Up to 30 s more before the rekey after a restart, while `one-copy` is raised. Only the new case, an empty disk, needs that. A restart after just 40 ms is still not tried. | Wait only after an empty disk, and add that restart |
| `w1190_*`, its control | It no longer has an outage, so it differs from the test in more than the order of two changes. The test itself is stricter. | Give the control one outage |
| `p760_*`, the shielded pair | It is granted no rate, so it makes no call | Give it links that can carry one |

## Looser on purpose, for a host that stalls

- `unless_stalled` repeats a call up to three times. The 503 must have a passing reason and take 150 ms, while a core stalled.
- `.ci/run` runs the tunnels and the upgrade apart from other load, each ping's script on one core, and the simulator's tests apart from the scripts. It drops no job, and changes no limit.
- P531's script no longer demands that its ten first calls are served. Its judge is the same, and it must now show.

## Scripts that tests in virtual time replaced

No test has a looser limit than its script had. But a fault that only real processes have would pass.

| Bug | The script allowed | The test allows |
|---|---|---|
| P769, P800 | Anything | No refusal |
| S1220 | 64 bytes on one link for each call, and no refusal of a pair of another stock | 20 bytes on all links, and no refusal of a pair of the same stock |
| P1222 | No refusal | No refusal, and under 10 ms, in six stagings |
| P1223 | Eight refusals, after a pause of 250 ms | None, after 200 ms at the node or its recorder |
| P1224 | No `warming_up` for a master with `peers` | No refusal, and under 10 ms, at the same six moments. The master calls `status` instead. |
| P1226 | Two of 20 calls told `overloaded`, beside ten streams | None of 20, beside one call. Each gets `quota` within 1 ms. |

## Not seen to fail without their fixes

- The test in `upgrade/tokens.rs` that replaced `w906_*`.
- `once_that_machine_is_replaced`, in `l1080_*`.
- A787's new test in `moves/witness_lists.rs`.
- P460's unit test in `door.rs`.
- The check of `plan` in `w763_*`.
