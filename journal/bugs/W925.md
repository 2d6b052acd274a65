# W925: a machine's trail lacks approvers and lost races

**Closed.** An edition's history keeps the approvers of each change, and a machine enters a lost change under a mark of its own.

**Found by** a model testing the operator's tools.

**Promise broken.** The trail has each change of configuration, with who made or approved it, and with `lost-a-race` for one that lost (`docs/storage.md#the-audit-trail`). Other machines' trails do have these entries.

**How it showed.** Each showed in 2 runs of 2, and both controls held.

- West is stopped during two approved changes. Its trail then has the first change, but not its approver, as if one operator had made it.
- West alone takes a new cap, which loses a race. After `pull` and `sync`, its trail has the cap as set, and no entry that names it as lost or undone.

**Cause.** `ChangeTrail::record` (`crates/site/node/src/change_trail.rs`) enters the approvers of the edition in force alone, since `Change` has none. It also skips each change whose ID is in `entered`, even if that has since become `lost`.

**Cost.** After the upgrade a machine enters its history's lost changes once more.

**Test.** `bugs/cases/w925_trail_lacks_approvers_and_lost_races.py`.
