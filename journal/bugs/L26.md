# L26. `pull` settled a race for the minority

- **Found by** a model testing the operator's tools.
- **How it showed.** A side that four nodes had lost to one that one had. Keys were lost and IDs went back.
- **Cause.** Only holders of a side's very last edition were counted, so a side whose tip was unsent had none.
- **Fix.** A side counts every node that has any of its editions beyond the fork, and `pull` refuses while silent nodes could decide it. The losing side's enrolments, moves and replacements are kept if a node may have had them in force (`deployment/merge.rs`), since a fair count alone still loses the minority's keys. What is to be merged is stored with `pull`'s first commit, so any later command finishes it. A pulled bundle gets no new storage key.
- **Cost.** A close race with dead nodes needs `--force`.
- **Test.** In `crates/keybraid/tests/processes/races.rs`: `a_side_counts_every_node_that_has_one_of_its_editions`, `a_race_is_not_settled_while_silent_nodes_could_decide_it`, `what_the_losing_side_has_issued_keys_under_is_kept`, `a_pull_that_is_cut_short_is_finished_by_the_next_command`, `a_pulled_bundle_has_no_storage_key_but_its_machines_own`.
