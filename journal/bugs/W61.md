# W61: a machine that was leaving said that it was ready

- **Found by** a model testing the operator's commands. It is another case of [W7](W7.md), and came from [L43](L43.md)'s fix.
- **How it showed.** `/readyz` and `/servingz` gave 200 while a removal had the machine refuse every call.
- **Cause.** The engine refused those calls by itself, and its status came from the core alone.
- **Fix.** While the order lasts, the status says that it is neither ready nor serving.
- **Test.** `a_node_waits_for_one_that_another_operator_is_removing_and_both_then_serve` in `processes/last_copies.rs`.
