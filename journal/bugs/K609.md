# K609: a key within one node comes back over one path, and has no mark

**Found by** a model testing the core.

**How it showed.** `west` loses its disk while it has one link left. Both pads of a key between two of its applications come back over that link, so one relay carries the whole of both. The slave gets the key with no `keybraid_single_path`. A key between two nodes that comes back in the same way is marked. The harm is small, since the key is still under its mask.

**Trigger.** One empty disk, with one path left. In the script the other link has been retired.

**Promise broken.** "The key is marked as single-path if either pad is" (`docs/keepers.md#wrapped-keys`). The brief: never silently weaker material.

**Cause.** In `crates/site/core/src/stock/ledger/wraps.rs:61`, `open_wrap` marks a key only if it has a single pad, and `unwrap` adds nothing. `believe` adds only the deed's old mark. The pads themselves are marked as they are sent again. The recovery node's `rebuild` (`stock/salvage.rs:133`) has the missing line.

**The same mistake elsewhere** (read, not run). Pads that a recovery node has fetched over one path are marked at their keepers. The home's own copy of the key is not, if the slave collects it there after `--back`.

**Fix.** One function says whether pads mark their key, for wrapping and for opening. A recovery node that has had pads over one path stores a visit with the mark before it uses the key, so the site hears of it.

**Test.** `a_key_is_marked_if_its_pads_come_back_over_one_path` and `a_key_is_marked_at_home_if_a_retry_has_had_its_pads_over_one_path` in `crates/lab/sim/tests/scripted`, and `bugs/cases/k609_pads_return_over_one_path.py`.

**Cost.** One more sync at the recovery node for such a key.
