# L971: a void that fails still ends a slave's retry

**Closed.** A void leaves a claimed row alone, and its pad too. A row is now claimed only once the core has handed its pad over.

**Found by** a model testing the fixes to gateways.

**How it showed.** The slave collects a key under an `Idempotency-Key`. The peer voids it, and hears `failed to void`. The slave's retry gets 400, so one that had lost the first reply is left without a key that its master uses.

**Cause.** The fix for [W665](W665.md). A row was claimed before the core was asked, so a refused call claimed it too. To drop those keys, `Chapter::void` dropped every claimed row.

**Fix.** `dec_keys` looks the rows up, collects their pads, and claims the rows last. If a void has come between, it gets 400. The claim is then told to every holder, so that a retry works at either machine. A void gives up no pad unless a machine of the slave's node has answered.

**Not chosen.** Having the core end the pad at the slave's node. That decides the void, but a finished pad no longer says whether it was collected, which [W970](W970.md) needs.

**Cost.** A second look at the book in each `dec_keys`, with no sync. A commit at each other holder, for which no call waits. A void of all no longer lists collected keys.

**Test.** `bugs/cases/l971_failed_void_ends_a_retry.py`.
