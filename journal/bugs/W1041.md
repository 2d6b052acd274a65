# W1041: `apply` makes a node `relay_only` while applications live there

**Found by** a model reading the operator's commands.

**How it showed.** Alice was moved to a node by a command. A file that still had her at her old home made that node `relay_only`, and `apply` took it. She went on being served there.

**Cause.** Only the file's own applications were checked against `relay_only`.

**Fix.** `apply` checks where each application lives once the file has been applied.

**Test.** `a_node_to_which_an_application_has_moved_cannot_become_a_relay` in `processes/apply.rs`.

**Cost.** Such a file is refused until the applications have been moved away. The check is one pass over the directory, and was not timed alone.
