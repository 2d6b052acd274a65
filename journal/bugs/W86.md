# W86: a slave that moved to its master's node got a key again at its old node, unmarked

**Found by** a model testing the fix of [W79](W79.md), which caused it. It is another case of [W71](W71.md).

**How it shows.** The slave's node is paused, and the slave is moved to its master's node. It collects a key there under a token, and its repeat of that call waits at the old node.
That wakes and answers 200 with no `keybraid_possible_repeat`, in 6 of 6 runs. After a move to a third node the reply is marked.

**Cause.** The source noted a key as forwarded only when another node asked for it. A source that is itself the new home serves its own copy.

**Fix.** That counts as forwarding too, under [W82](W82.md)'s rule.

**Test.** `so_does_one_whose_slave_has_moved_to_the_masters_node` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
