# S1. `remove-standby`, or a refused `apply`, stopped a site

- **Found by** a model testing the operator's tools.
- **How it showed.** With most voters down, the site served nobody until its machine was restarted. An `apply` that exited with 2 had stopped a standby.
- **Cause.** Standbys were stopped one by one before anything was saved, and "not covered" was taken for "has won the vote". An active machine then waited for a vote although it had no partner.
- **Fix.** The order of [L11](L11.md): nothing is stopped until every partner holds its vote, and a refusal puts the roles back. A first machine whose partner has left the map goes on alone.
- **Cost.** Removing a standby needs most of the site's voters, or `--force`.
- **Test.** `without_the_vote_no_machine_of_a_site_leaves_and_none_is_stopped`, in `crates/keybraid/tests/processes/departures.rs`. For the core, `one_voice::a_machine_whose_standby_is_removed_serves_although_its_voters_have_restarted`.
