# L43. A running node left while the other copy of its keys was gone

- **Found by** a model testing the fixes to `admin`. It is another case of [L11](L11.md).
- **How it showed.** `replace west` and `replace east`, before either new machine was installed, lost acknowledged keys. So did replacing a slave's node while the master's was dead.
- **Cause.** A node learns that it has the only copy of a key only once the other node's new disk has connected.
- **What failed.** A first fix guessed from counts and from the inventory which nodes might share keys, and took `ready` for "has them". That left the dead master's node, [L51](L51.md), [L52](L52.md) and [L58](L58.md), and an unrelated site held removals up.
- **Fix.** One rule replaces the guesses (`departures/only_copies.rs`). The machine lists each stock in which it has unfinished keys. For each, the other node must stay, and both must name the same session, in which they have compared their ledgers and neither lacks a key. The machine then refuses calls and is checked again, so nothing changes before it is told. Another operator's command sees that too.
- **Cost.** Up to 10 s for two nodes to compare. The site refuses calls while its trail is exported, and for up to 10 s after a command that is killed. A slave's node cannot tell issued keys from the ready stock, so that also waits for a dead master's node.
- **Not covered** at first was a neighbour's share of a lone node's own keys, which is [L66](L66.md).
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `a_slaves_node_waits_for_a_dead_masters_node_and_for_no_other`, `no_key_between_its_own_applications_is_issued_once_a_machine_has_been_checked`, `a_node_waits_for_one_that_another_operator_is_removing_and_both_then_serve`. In `departures.rs`: `neither_node_of_a_key_leaves_while_the_other_awaits_its_new_machine`.
