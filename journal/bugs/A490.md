# A490: a restart or takeover gave a capped master a new lead

**Found by** a model [checking the promises](../reviews/gathering-and-the-promises.md). After faults at their nodes, masters were up to 1.4 s ahead of their caps, where 1 s is allowed.

**Cause.** [A19](A19.md)'s fix stored only debts of over 2 s, and a master that takes single keys never owes so much. So each run gave it a whole second again.

**Fix.** Every charge is stored, in a record of its master's own, with the time. The next run counts up to 2 s since then as paid. With no time counted, a takeover would refuse a master that keeps to its cap.

**Cost.** A small write for each call of a capped master. A clock that is ahead of the last run's forgives that much, up to 2 s. A crash within one sync of a request, or a lost disk, still forgets the debt, and a move forgets one of under 2 s.

**Test.** `restarts_neither_add_to_a_masters_lead_nor_take_from_its_rate` in `crates/lab/sim/tests/scripted/delivery/rate.rs`.
