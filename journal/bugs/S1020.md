# S1020: `finalise` stops a master that was evacuated with `--stopped`

**Found by** a model testing upgrades.

**Promise broken.** After `--stopped`, a master is served without its old home (`docs/operations.md#move-an-application`). `finalise --force` only leaves a silent minority out (`docs/runbooks.md#an-upgrade`).

**Trigger.** Release 0.3.0 set a network up, and every machine was upgraded. West died, and `evacuate west --to east --stopped` restored Alice's service. From `finalise --force` on, each new token got 503, with or without a recovery node. Repeating `evacuate` or `move` with `--stopped` changed nothing. `status` said only "node catching up". The control finalises first.

**Cause.** `close_stay` (`crates/operator/cluster/src/deployment/moves.rs`) stores `recorders` only under protocol 5, and 0.3.0 never does. So nothing shows that an operator vouched for the stay. With the fix of [W786](W786.md), `are_awaited` (`crates/site/core/src/stock/stays.rs`) waits for the home of such a stay. The stay is closed, so no command can vouch for it again.

**The same mistake elsewhere.** After an ordinary `evacuate`, west is switched off, and east loses its disk. The manual says that tokens then wait, but `move --stopped` cannot end that wait either.

**Fix.** `--stopped` also fills in the recorders of an application's earlier stays at silent nodes, and `finalise --force` does so for the nodes that it leaves out. [S1211](S1211.md) is the same under approvals.

**A former home with no recorder.** A node that has neither applications nor keys lets its recorder go. If it is then lost, and the new home loses its disk too, tokens wait as [W786](W786.md) says: until it is back, or is retired (after that loss, with `--force`), or for `key_lifetime_s`. Calls with no token are served.
Such a node seldom has a token, so the wait is mostly needless. But a view with no recorder does not prove that: a site may have served tokens beside its standby before it could name one. Ending the wait needs the home's own word, stored with the stay when the master leaves. That is not built: see [S2272](S2272.md).

**Tests.** The three functions of `bugs/cases/s1020_finalise_stops_an_evacuated_master.py`. The last expects S2272.

**Cost.** Those commands ask the silent home's witnesses once more, and may sign one more edition. It was not timed alone.
