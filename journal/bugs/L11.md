# L11. `replace` of a running machine left the revoked one active

- **Found by** a model testing the operator's tools.
- **How it showed.** After `replace` the site stopped, in a few tries of 30, and keys that the revoked machine went on acknowledging were lost. A machine with no standby served on.
- **Cause.** Everyone was told at once, except the old machine. Its partner hung up, it claimed the vote, and voters that had not heard granted it.
- **Fix.** Every removal has one order (`crates/operator/cluster/src/departures/mod.rs`): check, make the partner active and have it hold the vote, save, tell the machine that leaves, tell the rest. Departures are found by comparing the directory with each edition in force, so `sync` resumes a killed or offline one. A node's last machine must not have the only copy of a key, and its trail is exported.
- **In the core.** `StandAlone` has the active machine hold the vote for up to a minute. A machine that an edition revokes serves no more. If nothing has prepared for a revocation, as with a CRL, the machine that hangs up claims at once, while the other must first ask its voters and sync. That is a head start, and no guarantee. The tests are in `one_voice`.
- **Not taken.** A list of pending departures in the directory: another copy, or a `pull`, would not have it. Refusing to replace a silent machine whose partner waits: that site has stopped already, and the refusal would only delay a revocation.
- **What stays.** A machine that was silent is told only if it comes back at an address that the map still has.
- **Cost.** Replacing a running machine needs most of its voters, or `--force`, and takes a hand-over.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `the_partner_of_a_running_machine_holds_the_site_before_that_is_replaced`, `a_nodes_only_machine_is_replaced_once_it_has_no_only_copy_and_is_told`, `a_replaced_machine_that_comes_back_is_told_by_the_next_sync`.
