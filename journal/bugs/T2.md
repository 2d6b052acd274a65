# T2: the fault search stopped drawing faults after they failed

**Found by** a model testing stale processes and old disks.

**How it showed.** The search passed, while real processes used key twice ([K1](K1.md), [K6](K6.md)).

**Cause.** Draws that had failed were taken out: a lost disk in a takeover or with new witnesses, lost disks at half of the witnesses, and a restore that is quick or meets a clock jump.
Restores kept the new settings, and a device stopped repeating keys once either end had lost its record.

**Fix.** The seeds from 2⁴¹ draw all of those, and bring old settings back. In every seed a device repeats a key until both ends have lost their records. The lower seeds keep their other draws.

The seeds from 3 × 2⁴⁰ add to those the machines that hang, stop, or go deaf or mute. Each has standbys, and its applications call a second copy as often as the original. They found [W44](W44.md).
What the `second-copy` excuse still covers is [L15](L15.md)'s.

The seeds from 2⁴² bring back every setting with a lost disk, old maps too, and lifetimes fall in them. They found [L70](L70.md) and [W68](W68.md).

No clock jumps at a node that may lose every record of its IDs. That is forced, since such a start looks exactly like an earlier one.

**Tests.** The seeds for witnesses, the mixed ones and those for settings, in `crates/lab/sim/tests/search.rs`, and `a_machine_that_hangs_or_stops_is_drawn_together_with_a_quick_restore` in `crates/lab/sim/src/search/draw.rs`.
