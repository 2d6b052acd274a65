# L47. After a race, `pull` carried out an unsent removal with no check

- **Found by** a model testing the operator's commands.
- **How it showed.** One directory had saved a removal that no node had, and that `sync` would refuse. Another made any change, so the first had to `pull`. That shut out a machine with the only copy of keys and kept no trail, or stopped a standby that served alone.
- **Cause.** A removal that has spread is not checked, and three guesses said that it had: the machine held the directory's last edition (after `pull`, the winner's), a node held a losing edition, or any node was silent.
- **Fix.** One observation replaces them: some machine that answers holds an edition that revokes the certificate.
- **The same mistake elsewhere.** If only the replaced machine answered, no removal was found, and `sync` told it unchecked. It is now asked for its edition. A machine that answered when the command began is no longer taken for dead if it misses the next question. `apply --dry-run` makes the checks.
- **Cost.** One more request to a node that has an earlier edition.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `pull_holds_back_an_unsent_removal_that_lost_a_race_and_keeps_its_bundle_whole`, `pull_does_not_stop_a_standby_that_serves_alone`, `an_unsent_removal_is_checked_when_no_other_machine_answers`, `a_dry_run_is_refused_where_apply_would_be`.
