# S26. No other copy of the directory could follow a change of CA

- **Found by** a model testing the operator's tools.
- **How it showed.** After one operator moved to another CA, a second copy ignored every later edition and signed stale changes. After `add-ca` and `renew`, it trusted no node.
- **Cause.** The copy judged editions and nodes by its own `ca.pem` alone.
- **Fix.** It follows the introductions of [A17](A17.md). `pull` fetches them even from a node whose certificate it cannot check, since they prove themselves. If most machines hold an edition that it still cannot believe, it signs nothing, and says to copy `ca.pem`.
- **Cost.** `pull` asks each silent machine a second time, which takes up to 5 s.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_node_and_a_directory_that_missed_the_operators_move_to_another_ca_follow_it`, `a_directory_that_missed_the_nodes_move_to_another_ca_follows_it`.
