# A17. A node that missed the operator's move to another CA served a revoked application for good

- **Found by** a model testing the operator's tools.
- **How it showed.** The node was offered only the last edition, whose signer's CA it had not heard of, and `sync` could not reach it.
- **Cause.** The edition that brought the CA was gone, so nothing led from the old CAs to the new.
- **Fix.** When a CA gains the operator or node role, the operator signs an introduction, and every later edition carries the last 8. A node follows them from the CAs that it trusts. An introduction ends with any withdrawal of that role that it does not know of, so a CA that was shut out cannot replay it, and it holds for one network only. Requiring every node at `install-cert` was weighed, but does nothing for an old bundle or for S26.
- **Cost.** About 2 kB an introduction in each edition. One whose signer has expired leads nowhere.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_node_and_a_directory_that_missed_the_operators_move_to_another_ca_follow_it`.
