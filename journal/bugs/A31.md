# A31: a move wiped out a master's debt under its cap

**Found by** a model testing the delivery of keys. A master that was two minutes in debt got a whole batch just after `admin move`. A debt also outlived a revocation, and fell on the name's next holder.

**Cause.** `Caps` kept debts by name, at one node. See [A19](A19.md).

**Fix.** The old node gives the debt in its testimony, and it is signed into the stay beside the ceiling, which the new home waits for anyway. The new home stores that it has taken it over. Each debt has the name's revocation count.

**Cost.** An old node that does not answer takes the debt with it, as a lost disk does. A new home that loses its disk takes the debt over again. A former home takes it only until its testimony has been signed.

**Tests.** `a_debt_follows_its_master_…`, `a_former_home_that_has_lost_its_disk_…` and `the_next_holder_of_a_name_owes_nothing` in `crates/lab/sim/tests/scripted/delivery/rate.rs`, and `bugs/cases/a31_move_wipes_a_debt.py` for the signed stay.
