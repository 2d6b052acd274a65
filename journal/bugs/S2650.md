# S2650: a recovery node is accepted for a site that can never be recovered, and nothing says so

**Found by** a model tracing the search's seeds.

**Promise:** `docs/recovery.md`: an application with a recovery node is served there about 5 s after its home is lost. Its limits do ask for two witnesses, but the operator did not choose them and is not told.

**Takes:** one fault.

**Steps.** Make a ring of four, as two cities of two nodes, 400 km apart. Each node is given only its neighbour as a witness. Run `admin enrol anna --node west --recovery south`, then `status`, and kill `west`. Expected: a refusal, a warning or an alarm, or else recovery. Got: both commands exit with 0, "No alarms", and no key at `south` in 20 s.

**How often.** One run of one. The control, with all four nodes near, is recovered. This is the cause of S2419's three seeds.

**Cause (traced).** `Candidates::witnesses` (`model/src/witnesses.rs`) takes no witness beyond `reach_km`, even if that leaves one. `Parts::wanted_guard` then drops the guard in silence, and `deployment/applications.rs` does not look at the witnesses.

**Fix.** `enrol`, `apply` and `bundle` refuse a new recovery node for a home with under two witnesses. `status` warns of a site that has such applications and comes down to one, by whatever change.

Giving it a far witness unasked was not taken, since each of its views would then wait for another city.

**Test.** `bugs/cases/s2650_recovery_with_one_witness.py`.
