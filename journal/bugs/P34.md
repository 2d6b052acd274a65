# P34: disks within the limit refuse a third of the calls within a lone node

**Known issue.** Syncs of 70 ms or more at every node refuse a third of the rekeys between two applications of a node that has no standby.

**Found by** a model testing the fixes to keepers. It came with [L33](L33.md)'s fix. **Open.**

**How it shows.** Every disk syncs in 70 to 85 ms. From 24% to 44% of rekeys between two applications of a node with no standby get `overloaded`. None does at 45 ms.

**Cause.** Such a call waits for its keepers to store their memos, and only then issues and commits. Either disk may be in the middle of another sync, so that is up to four in turn. The limit allows for two.

**The fix that was designed, and not built.** Commit while the memos travel, and hold the reply for both. That gives up the rule that another disk knows whatever this one says of a key:

- After a crash between the two, a retry gets keys whose shares no keeper can name, and a lost disk then loses them. Retries would have to wait for the keepers, also when those are down.
- Each keeper that is replaced as slow would leave keys that are issued, in the trail too, and must be untied and erased.

That trades refusals on slow disks for a new way to lose a key.

**Test.** `disks_within_the_limit_refuse_no_call` in `crates/lab/sim/tests/scripted/supply/hitches.rs` is expected to fail.
