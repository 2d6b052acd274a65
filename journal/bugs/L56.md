# L56. Two operators who each replaced a node at once took both copies of its keys

- **Found by** a model testing the operator's commands. It is another case of [L43](L43.md).
- **How it showed.** One directory ran `replace west`, and another `replace east` 1.5 s later, while a silent relay slowed both. Each went ahead, and the waiting keys got 400.
- **Cause.** The second judged `east` by a map in which `west` had never been replaced.
- **Fix.** L43's rule asks the other node itself, which must serve and not be leaving. The second command of that case is now refused.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `a_node_waits_for_one_that_another_operator_is_removing_and_both_then_serve`.
