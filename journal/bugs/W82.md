# W82: after two racing moves, a slave's old node repeated a key unmarked, and denied a live one

**Found by** a model testing the fixes of [W79](W79.md) and [W67](W67.md).

**How it shows.** One operator moves Bob from `east` to `north`, while `east` is out of reach. Another moves Carol, and only `east` takes that. Then every node is in touch again, and `config-conflict` is raised.
Until someone runs `pull`, `east` sends Bob a key that he has had at `north`, with no `keybraid_possible_repeat`. It also gives a final 400 for a new key, which he can then collect at `north`. That was so in every run.
If the second change is no move, the first reply is marked and the second is `catching_up`.

**Cause.** `Moves::count` says that two nodes with the same count know of the same moves, which a race makes untrue. `Rivals::may_have_had` and `may_be_bound_unheard` both ask only whether the source's count is higher.

**Fix.** Nothing rests on who knows of which move: by [W71](W71.md)'s rule, `north` gives out no such key until `east` has stopped.
[W83](W83.md)'s rule stops the 400.

**What lost.** Marking while in `config-conflict` would miss the time before the node hears of the race. A digest of the moves would mark keys while any move spreads, as in [W79](W79.md).

**Tests.** W71's, which has such races, and W83's.
