# L12. One `apply` moved applications and retired their node

- **Found by** a model testing the operator's tools.
- **How it showed.** Keys between two applications of that node were lost, IDs went back, and a revoked application was still served there.
- **Cause.** A retired node was neither told nor asked, and counted as stopped.
- **Fix.** The order of [L11](L11.md). A node that answers is not retired while a move from it is unfinished or it has the only copy of a key. It is told before any ceiling is settled, and its trail is exported first.
- **Cost.** Such a file takes two runs of `apply`.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `a_running_node_is_retired_only_after_its_applications_and_keys_have_left`.
