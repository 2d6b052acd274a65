# S34. An edition shut out the operator who brought it

- **Found by** a model testing the fixes to revocation. It came from [A3](A3.md)'s fix.
- **How it showed.** A CA's operator role was taken away and given again, both `--offline`. After `install-cert` of an operator's certificate from that CA, every node refused the operator, also after a restart.
- **Cause.** A node enforces an edition's withdrawals before it takes the files. It took the role away, although the same edition gave it again, and so closed the connection that was bringing the files.
- **Fix.** A role that the node's files give stays if an edition, whose signer is not revoked, introduces the CA for it in knowledge of every withdrawal. This gives no CA a role that the files do not. A role that was first given `--offline` locked the operator out too, so `install-cert` now refuses an operator's certificate from another CA while a node that answers lacks the last edition.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `an_edition_that_gives_a_role_again_does_not_shut_out_whoever_brings_its_files`, `an_operator_moves_to_another_ca_only_once_the_nodes_have_been_told_of_it`.
