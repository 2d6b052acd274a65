# S18. One host stopped a site that was said to need three

- **Found by** a model testing the operator's tools.
- **How it showed.** With several nodes to a host, one power cut stopped both sites of a network that `status` called safe.
- **Cause.** Neither the choice of voters nor the count knew hosts.
- **Fix.** Voters that share a host with the site or with each other are passed over when that takes more hosts to stop it. `status`, `plan` and `bundle` count hosts.
- **Cost.** Such a site may have fewer voters.
- **Test.** In `crates/keybraid/tests/processes/voters.rs`: `voters_are_chosen_apart_from_a_sites_hosts_or_bundle_warns`, and the unit tests in `crates/operator/model`.
