# A31: a move wipes out a master's debt under its cap

**Found by** a model testing the delivery of keys. A master that was two minutes in debt got a whole batch just after `admin move`. A debt also outlives a revocation, and falls on the name's next holder.

**Cause.** `Caps` keeps debts by name, at one node. See [A19](A19.md).

**Not fixed.** No fix was tried. Have the old node give the debt in its testimony, and sign it into the stay beside the ceiling, which the new home waits for anyway. A message between the nodes would race with the master's first call. Store each debt with the name's revocation count.

**Test.** [`bugs/cases/a31_move_wipes_a_debt.py`](../bugs/cases/a31_move_wipes_a_debt.py), which is expected to fail.
