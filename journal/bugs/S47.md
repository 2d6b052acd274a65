# S47. `pull` did not keep a `remove-standby` that had lost a race

- **Found by** a model testing the operator's commands.
- **How it showed.** The winner's `pull` merged only the revocation of the standby's certificate, so the map kept a stopped, revoked standby. Every command exited with 1, and a move from that site never finished.
- **Cause.** Machines were merged from the loser's files, which only a node that has that edition in force can give. Here all held it aside.
- **Fix.** A standby is removed if a lost edition revokes its key and lists the removal among its changes.
- **What stays.** A lost `replace` that no node has in force is kept only by the loser's own `pull`, since only that directory has the new machine's certificate. Until then, commands say that the machine needs `replace`.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `pull_keeps_a_lost_removal_of_a_standby_that_no_node_has_in_force`.
