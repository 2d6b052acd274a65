# Checks that changed with the work on speed

A model that wrote none of these commits reviewed them, from `63662665` up to `93bc404b`. It read the Rust tests and ran none of them. It ran the scripts on release builds.
Tests that are new, or only gained cases, are left out.

## Looser than before

| Check | What changed | Verdict | To restore it |
|---|---|---|---|
| P52's `no_spell_of_loss_at_a_standby_would_cost_a_rekey` | `open_bug` became `timing_bug` | Looser. It passes however many of its 6,000 spells cost a rekey, and whether or not the bug is gone. It was P52's only test that must show, so **T780's script fails** on `93bc404b`. The cap of one miss in `a_lossy_standby_never_takes_the_node` stands. | Find a draw that shows it, and mark that `open_bug`. Adding P52 to T780's list would loosen that too. |
| P51's `a_lossy_active_machine_loses_it` | At most 1 miss in 60 spells became at most 12 in 360 | Looser. The allowed rate has doubled, and is 43% above the page's mean of 1.4. The old limit did rest on one draw, since the page already said "1 or 2". That the lossy machine always yields is now checked six times as often. | Take the limit from what `63662665` misses on the same six draws, and record both counts. |
| P2040's `nor_would_it_whenever_it_began` | A key that is marked although two paths were left was a failure, and now counts as P2040 | Looser. That assertion no longer holds for the 99 later starts. The page gives 1 such run of 98 before the change and 4 after, which neither shows nor rules out a regression. Its "Known issue" line does not name marks. The test of the first start is as strict. | Give the marks an expected failure of their own, so that each reason must show. |
| P2431's script | Deleted for `an_heir_gives_its_first_key_after_six_round_trips` | Looser. The new test is tighter on one takeover, but the script made four. **It still fails** on `93bc404b`, at every second pause ([P3511](../bugs/P3511.md)). | With P3511's fix, make the new test take over twice. |
| `strike()` in `standbys/pads.rs` | A first burst keeps the near keeper's pads free | As strict for K1363: the faults, times and assertion are the same, and the planted `DepositEarly` must still be caught. Without the burst, few calls would make a wrap. But the old workload is the one that strikes while pads are being released, and it is gone. | Run both. |

## As strict, or stricter

| Check | What changed | Verdict |
|---|---|---|
| `delivery/carried.rs` | A crash of the active machine must now keep all but one to three keys | Right, since the behaviour was meant to change. It still allows no key to be shipped again or marked as a repeat. A crash of the whole source has taken its place among the faults that keep none. |
| W2741's script | "fixed", with `RUNTIME_DIRECTORY` set, and no control | As strict. The node must stay down, where an alarm used to be enough, and must start in a new folder. It holds on `93bc404b` and fails on `749389c6`. But the script sets the variable itself, and no test names it in the manifests or the image. |
| W3080's script | Deleted for `a_recorder_that_was_replaced_unawares_shows_no_token_to_be_new` | Stricter. That adds an old disk, and needs the first keys in the end. The script holds on `93bc404b` too, in one run. |
| The order's model | A reply no longer needs the standby to follow still | Stricter. It explores more, with the same properties and planted bugs. |
| K3201's test in `recovery/heirlooms.rs` | It must pass, in four cases, and the right token must get the key | Stricter |
| L2410's test in `standbys/fire.rs` | It must pass | Stricter |
| S3000's test in `recordings.rs` | It must pass, and also checks growth and a new copy | Stricter. A deletion below the limit is no longer checked there. |
| `forwarding.golden` | A new field in the printed form | As strict. The bytes are the same. |

## From `93bc404b` to `8ea8ea0a`

Another model, which wrote none of these commits, read the changed checks and ran none of them. Tests that only ran beside 0.4.0 are left out, as are new tests and changes of type.

### The remedies

| Check | What changed | Verdict |
|---|---|---|
| P52's `no_spell_of_loss_at_a_standby_would_cost_a_rekey` | `open_bug` again, on up to 20,000 spells of 1 s | Restored: it must show. It bounds no rate, but the cap in `a_lossy_standby_never_takes_the_node` stands. |
| P51's `a_lossy_active_machine_loses_it` | At most 8 misses in the six draws, where it was 12 | Restored, if 8 is the old build's count, as its comment says. The page records neither count, and still says 1.4 on average. |
| P2040's `nor_would_it_whenever_it_began` | Misses and marks (P3302) must each show, within 499 starts | Restored as asked. Neither has a bound on its rate. The first start must still have neither. |
| `an_heir_gives_its_first_key_after_six_round_trips` | Four takeovers in a row, with and without a token | Restored, with the same limits for each. The lines are slow only during a takeover, and P3511's own test has them slow for longer. |
| `strike()` in `standbys/pads.rs` | It runs both workloads | Restored |

### Other changes

| Check | What changed | Verdict |
|---|---|---|
| `an_old_disk_leaves_it_to_the_source_to_record_a_revoked_key` | The source must record `unknown`, where it was `expired` | Right, and stricter. The old disk might have delivered that key (W2310). It still needs one ending, at the source, and now also forbids an `unknown` for the key that was read. |
| `take_over_during_a_batch` | The cut-off machine's call has no token | As strict on which keys both machines take, and the planted bug must still be caught. With a token the trail would now be empty, and the check vacuous. Nothing in it covers a batch with a token any more, and it does not assert that `taken` has any key. |
| K3220's and K2407's tests | They must pass, in more cases | Stricter |
| W2310's script | Deleted for `delivery/forgotten.rs` | The script held on the fix, by its author's word. No test then ran it on real processes. [W3552](../bugs/W3552.md)'s script does so for a remainder. |
| L2311's script | Deleted for `audit/lost_disks.rs` | Stricter: real processes, both events, both orders, and an old disk |
| `a_token_takes_two_more_trips` | One more trip, and the old cost until `finalise` | Stricter. Both costs are exact. |
| The order's model | It has deeds that pass through the standby, and a token's commit waits for that | It explores the new route, with the same properties. The wait is a rule of the product, taken from `commit_order`. |
| `strike()` in P2430's script | A new `after_s`, for P3420 | The same for the earlier cases, where it is 0 |
| Two unit tests in `key_service/shedding.rs` | Deleted with `gather` and `pressure` | What they tested is gone. The bound in `throttle.rs` replaces it. |
| The dial hint's unit test | 200 callers for `hint`, and 2,000 for each count of cores | As strict. The hint was meant to change with the cores. |
| `recorder.golden`, `messages.golden` | New fields in the printed form | As strict. The old messages' bytes are the same. |

## T3303's judge, and five other commits

A third model, which wrote none of these commits, read them and ran nothing.

**T3303 was a false alarm.** The destination's `unbind` removes the old ID, so only the first `Renumber` to arrive takes effect. The other is answered with `Finished` ahead of `Bound`, and its sender drops the key. The old machine replies under its new ID only once that commit has ended, and then no heir has the old ID.

| Check | Verdict | To tighten it |
|---|---|---|
| The judge's `renumber` (`441d71c3`) | As strict on bits: it holds one copy of a key, so a second issue is reported, and so is a later issue under the lower ID. If the old message won and the heir issued the key anyway, only `NeverCollected` now reports it, and that has excuses. One run may now renumber an ID twice, earmarked or not. A late, lower `Renumber` passes even once the higher ID is issued. | Require two different runs, as it now does. |
| `shedding.rs` (`240a3743`) | Slightly looser. `gather` is gone, and the throttle's tests cover bursts, standing queues and bulk before normal. No unit test there now shows that a standing queue spares critical calls, or that a short burst spares bulk ones. | Test both through `is_shed`. |
| `hints.rs` (`0b106568`) | Right for the new behaviour. Ten calls should make 9 tries. The old client makes 0 and one that spares none makes 18, and both fail. Leaving out the second try in place of the first would pass. | Check when the tries come. |
| L3553's script (`667c8963`) | Stricter: the same check must hold, and again after comparing all time. Neither half makes sure that a comparison ran in its 40 s. | Wait for the comparison to end. |
| P3420's test (`1de97748`) | It shows the reload, and not the missed rekeys. It can pass if the machine keeps its ledger. It would still fail after the page's other fix, resting between steps. | |
| W3552's test (`bc15efe4`) | It follows the bug's steps, and can pass after the proposed fix. It would also pass if no ending were recorded. | With the fix, require `unknown`, as it now does. |

`shedding.rs`'s remedy has been applied, by a model that wrote neither it nor this review: `a_short_burst_spares_bulk_calls_and_a_standing_queue_spares_critical_ones` in `excess.rs` tests both through `Excess::judge`, which is all that `is_shed` decides.
