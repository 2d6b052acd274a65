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
