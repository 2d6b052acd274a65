# L43. A running node left while the other copy of its keys was gone

- **Found by** a model testing the fixes to `admin`. It is another case of [L11](L11.md), and is partly fixed.
- **How it showed.** `replace west` and `replace east`, before either new machine was installed, lost acknowledged keys. So did `retire-node` of a master's node while the slave's awaited its new machine.
- **Cause.** A node learns that it has the only copy of a key only once the other node's new disk has connected.
- **Fix.** A node's last machine waits for each other node with applications that is not serving, if it has uncollected keys, or if that node has ever been replaced.
- **What stays.** A slave's node cannot tell which of its keys were issued, and does not report whose stock it holds. It can still be replaced while a master's node is dead and has never been replaced, which loses their uncollected keys.
- **Cost.** A node does not say whose its uncollected keys are, so an unrelated site that is down holds up the removal too, short of `--force`.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `neither_node_of_a_key_leaves_while_the_other_awaits_its_new_machine`. What stays is in `bugs/cases/l43_removal_while_other_copy_is_gone.py`.
