# W82: after two racing moves, a slave's old node repeated a key unmarked, and denied a live one

**Found by** a model testing the fixes of [W79](W79.md) and [W67](W67.md).

**How it shows.** One operator moves Bob from `east` to `north`, while `east` is out of reach. Another moves Carol, and only `east` takes that. Then every node is in touch again, and `config-conflict` is raised.
Until someone runs `pull`, `east` sends Bob a key that he has had at `north`, with no `keybraid_possible_repeat`. It also gives a final 400 for a new key, which he can then collect at `north`. That was so in every run.
If the second change is no move, the first reply is marked and the second is `catching_up`.

**Cause.** `Moves::count` says that two nodes with the same count know of the same moves, which a race makes untrue. `Rivals::may_have_had` and `may_be_bound_unheard` both ask only whether the source's count is higher.

**Fix.** The mark no longer rests on who knows of which move. The source's answer gives the highest serial number of the stock that it has promised to another home, and every key up to that is marked.
[W83](W83.md)'s rule stops the 400.

**What lost.** Marking while in `config-conflict` would miss the time before the node hears of the race. A digest of the moves would mark keys while any move spreads, as in [W79](W79.md).

**Cost.** Once a moved slave has fetched a key, other pairs' keys in that stock are marked if they were bound before it, even if they are issued later or at a node that knows of the move. Keys that are bound later never are.

**Tests.** `so_does_a_home_that_has_heard_of_other_moves_…` in `crates/lab/sim/tests/scripted/delivery/moved.rs`, and W83's.
