# Changed checks: views

| Check | Change | Why |
|---|---|---|
| `models/views.rs`, `models/changeover.rs`, `a_new_list_is_cleared_only_…` | Deleted | They modelled votes and changeovers, which are gone. `models/register` covers changes of list. |
| `nor_does_one_whose_disk_is_of_store_format_4` | Deleted | The core no longer reads format 4 |
| Five plants of the old protocol | Deleted, for `GrantWithoutBase` and `JoinBehind` | Their code is gone |
| Two tests in `rivals.rs`, one in `leases.rs` | Each adds a `take-over` | A machine that a false `take-over` replaced no longer comes back by itself |
| `a_machine_that_waits_for_the_vote_…`, `a_handover_costs_no_miss_…`, one row of `a_machine_holds_on_only_while_…` | Witnesses come back, or fewer hang | A new leader needs a quorum that can store |
| `a_false_take_over_issues_no_key_…` | 500 seeds for 260 | To reach the same count of cases |
| `a_standby_that_slept_through_a_restore_…` | Expects `rolled-back` for frozen key | The base shows its disk to be old |
| `with_a_copy_that_leads_nobody`, `wake_an_outdone_process`, `they_would_without_lineages`, two in `hostile.rs`, L15's repeat | Staged anew | They used the old messages or their order |
| `cut_off_until_its_partner_restarts` | Two more cases, in which the restarted partner hears no other node | Otherwise that one learns the later view and passes it on, and the plant does no harm |
| P52, and P51's case at 60% | By timing, where they were expected on every run. That the lossy machine never wins is now asserted outright. | Each shows in about 1 spell of 400, and the tests run 60 |
| The search's record of crashes (`search/record.rs`) | A paired node's crash is also dated when its active machine is killed | It was dated only at the next start. Where that waited for witnesses, a lazy erasure lost 0.3 s after a delivery was not excused (seeds 20020241 and 20030455). |
| `the_seeds_of_open_bugs_…` | Seed 940000104 is expected to fail for S76, and 20031318 may for P8, in place of 770036320, which passes | The first is the seed that found S76, and passed only by drift. Its trace shows the link carrying little but keys that are sent again, for 20 s. |
| P53 in `a_link_that_waits_for_its_next_burst_…` | By timing | Its seed now passes, with nothing mended |
| `bulk_is_served_on_young_links` | By timing, as [P110](../bugs/P110.md), where it passed | It fails in 4 of 8 seeds before views, and 3 after |
| Two tests in `operator/model/src/witnesses.rs` | A lone node whose nearest witnesses mostly have standbys now expects those without, and such a list can be improved | It lost its quorum with their first machines (seed 20021556) |
| S60's seed | Its reason is now the page's other symptom, that a pair gets no keys | Its nodes have other witnesses, which moved its timing |
| `one_of_two_copies_stops_although_an_empty_disk_…` | The emptied machine is now the one that stops, and is restarted | It learns the list in force, which favours the copy, whose disk is the whole one |
| `the_new_home_waits_until_the_old_one_…` | Three of five witnesses answer too, where only the old node did | Its word alone gave IDs that went back ([W111](../bugs/W111.md)) |
| `what_the_losing_side_has_issued_keys_under_is_kept` | The old node first gets a witness on its own side. Its assertions are as they were. | It finished a move among two nodes of five, which W111's fix refuses |
