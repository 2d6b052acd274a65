# W925: a machine's trail lacks approvers and lost races

**Known issue.** A machine that catches up on several changes records only the last one's approvers, and one whose change loses a race does not record that it was undone.

**Found by** a model testing the operator's tools.

**Promise broken.** The trail has each change of configuration, with who made or approved it, and with `lost-a-race` for one that lost (`docs/storage.md#the-audit-trail`). Other machines' trails do have these entries.

**How it showed.** Each showed in 2 runs of 2, and both controls held.

- West is stopped during two approved changes. Its trail then has the first change, but not its approver, as if one operator had made it.
- West alone takes a new cap, which loses a race. After `pull` and `sync`, its trail has the cap as set, and no entry that names it as lost or undone.

**Cause.** `ChangeTrail::record` (`crates/site/node/src/change_trail.rs`) enters the approvers of the edition in force alone, since `Change` has none. It also skips each change whose ID is in `entered`, even if that has since become `lost`.

**Fix to try.** Keep the approvers' names in the edition's history. Note a lost change under its own mark, such as the `raced` one that rivals get.
