# A26: a site that was down during `revoke` serves the revoked application as it starts

**Found by** a model testing the operator's tools.

**How it showed.** Both of a site's machines were down. On restarting, with neighbours that took 0.5 s to answer, they gave a revoked slave its key.

**Cause.** The first contact to answer cut the wait for the rest to 100 ms, and that was the equally stale partner.

**Fix.** A starting node waits for every contact to answer or fail, for 1 s at most.

**Cost.** A restart takes 0.9 s longer while a contact is silent.

**Test.** `a_starting_node_waits_for_a_slow_contact_although_another_has_answered` in `crates/keybraid/tests/processes/daemon/service.rs`.
