# P30. A last machine that was being removed refused `dec_keys` as `overloaded`

- **Found by** a model testing the fixes to `admin`. It came from [L43](L43.md)'s fix.
- **How it showed.** During `replace`, an idle machine gave a slave the one reason that slaves are never to get.
- **Cause.** The refusal borrowed the path of a machine that has too many calls.
- **Fix.** It is `catching_up`, as from the new machine that follows.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `a_node_waits_for_one_that_another_operator_is_removing_and_both_then_serve`.
