# S19. A second operator stopped or rolled back the link simulators

- **Found by** a model testing the operator's tools.
- **How it showed.** After `pull`, a change of CA never reached a simulator. A stale `sync` took away a link and a certificate.
- **Cause.** CAs were sent only with the simulator's key, and a simulator takes whatever comes.
- **Fix.** CAs are sent by themselves. Links, certificates and CAs are sent only once half of the nodes have shown that the directory has missed nothing.
- **Cost.** With most nodes down, a simulator gets only revocations.
- **Test.** In `crates/keybraid/tests/processes/races.rs`: `a_copy_without_the_link_simulators_key_can_change_the_ca`, `a_copy_that_cannot_tell_whether_it_is_current_leaves_the_link_simulator_alone`.
