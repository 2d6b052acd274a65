# T2: the fault search stopped drawing faults after they failed

**Found by** a model testing stale processes and old disks. It is fixed in part.

**How it showed.** The search passed, while real processes used key twice ([K1](K1.md), [K6](K6.md)).

**Cause.** Draws that had failed were taken out: a lost disk in a takeover or with new witnesses, lost disks at half of the witnesses, and a restore that is quick or meets a clock jump.
Restores kept the new settings, and a device stopped repeating keys once either end had lost its record.

**Fix.** The seeds from 2⁴¹ draw all of those, and bring old settings back. In every seed a device repeats a key until both ends have lost their records. The lower seeds keep their other draws.

**Still open.**

- Only the seeds from 2⁴⁰ make a machine hang, stop, or go deaf or mute, and they redraw the lower seeds, with the old exclusions. So those faults never meet the ones above.
- Applications never call a second copy while the original runs, and the `second-copy` excuse stays ([L15](L15.md)).

No clock jumps at a node that may lose every record of its IDs. That is forced, since such a start looks exactly like an earlier one.

**Fix to try.** A further range of seeds that adds the faults of `search/roles.rs` to a draw with `Losses::Any`. It was not attempted.

**Tests.** `four_hundred_seeds_that_aim_at_witnesses_and_restores_break_no_promise` in `crates/lab/sim/tests/search.rs`.
`a_machine_that_hangs_or_stops_is_drawn_together_with_a_quick_restore` in `crates/lab/sim/src/search/draw.rs` is expected to fail.
