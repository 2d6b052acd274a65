# Checks that changed with the fixes at the system's limits

A model that wrote none of them read every change to an existing test, judge or script from `1be23e1e` to `908fcdf1`, and then [up to `14d35445`](#up-to-14d35445). It ran nothing, so "fails without the fix" is each author's word.
Tests that are new, only gained cases, or went from an expected failure to a pass are left out.

## Weaker than before

| Check | What changed | Verdict | To restore it |
|---|---|---|---|
| P410's script, and P4's two with bursts | Deleted for a unit test in `key_service/large.rs`. P410's is now P3604's, with syncs of 70 ms in place of 30. | Not covered. The unit test calls `note_urgent` itself, so no test fails if the node never does. Two of the three scripts had to show, although their pages say that they went by timing. At 30 ms, two runs of nine still missed. | Keep `the_same_on_a_busy_host` as fixed. It held in 18 bursts. |
| S2733's script | Deleted for `a_machine_whose_token_is_slow_rejoins` | Looser. The limit was 60 s and is 120 s, though for `/syncedz`, which asks more than `/readyz`. | Also require `/readyz` within 60 s. |
| S23's script (`0af14593`) | Its keys expire as they were issued | Narrower. The edit is right, since a takeover now keeps ages. But the 358,000 keys no longer end at once, so it may pass without the fix. The simulator still bounds each step. | Stage it before `finalise`, where a takeover still gives one age. |
| S3091's two scripts | Deleted for a test in `delivery/quota.rs` | Half covered. That test sets `is_continued` itself, and the gateway's test hosts ignore it. Nothing checks that `import.rs` sets it. | Keep both as fixed. They held. |
| W2890's script | Deleted for a test of `has_clear_upgrade` | Another question. The script asked for one steady name and would still fail. The dashboard still names a link, as an example, and no test sees its new sentence. | Name no link when the choice is close, and test what the dashboard is given. |
| P2628's script | Deleted for a short test in `hsm/outages.rs` | Narrower. Five rises of the summed intake show the cause, but one device is enough for that, and no rekey is made. | Require a rise on each link, and a rekey over open connections. |
| P2630's script | Deleted for a test of `/servingz` | Stricter on that check, but no call goes through a balancer. | Keep the script as fixed. |
| S3003's script | Deleted for a test of `until_parted` | The script could not fail, so nothing is lost. But the faster comparison has no test. | Bound the time of a comparison in virtual time. |
| The simulator's `confirmed_at` | A recorder's word counts beside an heir | Looser, as the design is. It trusts the machine's own `has_heir`, and takes any recorder. The planted `IgnoreHeir` must be caught. | Take the heir and the recorder's run from the chosen view. |

## Looser on purpose

| Check | What changed | Verdict |
|---|---|---|
| The judge's `retry_got_new_keys` (`51192685`) | A retry may get new keys once the first went with both disks | Sound. It takes a run past the fault budget, a key seen to leave its disks, and 3 s since the call. It is counted as an excuse. The old assertions stand for keys that were not seen to go. No test pins the 3 s or the budget for this case, so add both. |
| `delivery/dropped.rs` | It waits 640 s where it waited 40, and 610 where it waited 10 | The product changed: a restarted slave's node keeps its ten minutes while the source is silent. [K2441](../bugs/K2441.md) records that cost. The assertions are the same. |
| S2426's test in `spread/gate.rs` | The port must open at 1.5 s, while the gate may stay shut | Right. The limit of 2 s is the port's. |
| `round_trips.rs` | A deed may pass a standby once that is an heir | Right for the design. The time limit and the planted bug stand. |

## As strict, or stricter

| Check | Verdict |
|---|---|
| The judge's `renumber` (`4ff70411`) | Stricter. A second renumbering by one run is a violation again. |
| `Outlived` and `Outages::runs_again_s` | A new check, which runs after the old ones and so hides nothing from them. `runs_again_s` serves only it. It has no planted bug or unit test. Its excuse is wide: once the source has lost a disk, another holder's loss counts at any time, even before the key's issue. Plant a restart that renews ages, and count only losses that could have taken the age. |
| A2408's script | Restaged, openly. The old case must now hold as A3685's, with two revocations. A2408 keeps a mixed file. |
| T780's list | Stricter by S3003 and W2457. It still permits S2421 and W2891, which are fixed, so drop them. Its page still says that P4 and P410 must show. |
| `shedding.rs` | No test changed. The last review's remedy is in `excess.rs`. |
| `turns.rs` | Stricter: 0.7 s and 0.4 s, where it was 3 s and 1 s |
| `survives_a_kill` | As strict. Its 3 s begin once the standby is awake, which is 10 ms later for the old case. |
| S2418's test | The same steps, now an expected failure of [S3620](../bugs/S3620.md) |
| `delivery/ages.rs`, `minute.rs` and `lifetimes.rs` | Stricter than the tests and the four scripts (K2531, K2532, K2853, K2857) that they replace, with both bounds on each key's end. None runs on real processes. |
| `restart_with_ages_lost` | It keeps the backlogs' old staging, so they are as strict |
| The scripts of W2457, W2891 and W3552 | They could not fail, and their plain tests can |
| The scripts of P2737, P2794, P3096 and S3078 | A plain test has each one's cause. Those of P3096 and S3078 are unit tests. |
| `left_behind` | Stricter: it also looks at keys between two sites |
| `deposits.rs`, `mid_call.rs` and the golden files | They follow new fields. The old messages' bytes are the same. |

## Up to `14d35445`

Three of the remedies above have landed. The others have not.

| Check | Verdict |
|---|---|
| S23's script | Restored: it is staged before `finalise` |
| S2733's test | Restored: 60 s for `/readyz`, and 60 more for `/syncedz` |
| P410's new script | Restored in part. It shows that a real node applies the rule. No test yet requires a critical pair to be on time beside large calls. |
| P3600's test in `turns.rs` | **Restaged.** 400 dials now come first, and a flood's early callers may wait 2 s, where it was 0.7 s. That follows a trade with P3863, and [P3605](../bugs/P3605.md) is open for it. It is still tighter than at `1be23e1e`. P3605's test has a slower door, so add the old four floods from nothing to it. |
| The supply scenarios | The six files and their seeds moved unchanged to `scenarios/refusals/`. Their controls are gone, which a passing test does not need. |
| P2790's test | The same 99%. Slightly looser on critical rekeys, which had to be served and now must only not be refused. Also require that none is late. |
| P2791's test | The script wanted no refusal from 15 s after the rush. Eight seeds may now have 80, which is a new cap on a bug that stays open. Its expected failure wants none from 5 s, which is stricter. |
| P2793's test | One refusal on one seed became five on five. The rate is the same, but the first seed may have them all. Also hold that seed to one. |
| P2792's, P2795's and P2796's tests | As strict. P2795's is stricter: 10 ms for a refusal in place of 100, and from the start. |
| S3593's seed | Stricter: the same seed must pass. Any change of timing redraws a seed, so the new test on a diamond is what holds the fix. |
| P2797's and S76's tests | Stricter. P2797's gains a floor, and S76's must pass. |
| L3700's script | It waits for the trimming that it used to assume. That is staging, and the check is the same. |
| The unit tests in `diallers.rs`, and the burst in `turns.rs` | As strict for the new rules. The burst has 380 callers, where it had 160. |

## Three older changes, from `749389c6` to `1be23e1e`

| Check | Verdict |
|---|---|
| Two tests in `many_leftovers.rs` | Rightly deleted with the gate that they tested. L1703's case, a copy whose map is from before `finalise`, can still arise with 0.5.0. Bring its test back with `AFTER_0_5`. |
| `rolling.rs` | As strict, for the release that can now roll. `waiting.rs` converts 0.4.0's folders. |
| `damage.rs` | A change of type only |
