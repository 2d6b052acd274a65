# K741: a saved ruleset brought back an old firewall table

**Found by** a model trying what others' public reports describe. [K654](K654.md) is the same. After `nft list ruleset` and a later reload, a subnet that had been added since left in clear. With both agents stopped, the reload revived their leases.

**Cause.** The agent and `--guard` took one rule as proof of the whole table. A lease's timeout began again when it was loaded.

**Fix.** Every renewal and every `--guard` writes all the rules. A lease also ends by the calendar, with `meta time`.

**Rejected.** A hash in the table survives edits and stale leases. Deleting and adding the table each second would register its hooks anew, and a packet could meet the new one before the change and the old one after. So it is flushed.

**Cost.** The rules have no counters, since they would last a second. `--guard` beside a running agent blocks the tunnels until its next renewal, within a second. So does a clock that jumps past a lease's end.

**Tests.** `bugs/cases/k741_saved_ruleset.py`.

**A race beside it.** A renewal lists the earlier tables and then deletes them. If a guard, an agent or a reload deleted one in between, the whole transaction failed, and `--guard` guarded nothing. Each is now declared before it is deleted, as sets already were before they are flushed.
