# A19: a hand-over wiped out a master's debt under its cap

**Found by** a model checking records of clients under faults. A master capped at 256 bit/s took a whole batch after each hand-over.

**Cause.** Debts were only in the memory of one run.

**Fix.** A debt of over 2 s is committed at once, and its record is rewritten each second until it is paid.

**Cost.** Time without a running node pays nothing off. A crash within one sync of the request, or a lost disk, still forgets the debt.

**Test.** `a_debt_outlasts_a_restart_until_it_is_paid` in `crates/lab/sim/tests/scripted/delivery/rate.rs`.
