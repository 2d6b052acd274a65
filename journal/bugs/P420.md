# P420: a restarted node's first refusals were late

**Found by** the fault search with poor lines.

**How it showed.** A call that waited for a restarted node's admission was refused after 208 ms.

**Cause.** One seed was [S300](S300.md). In the other, a backlog of 13,000 keys ended in short steps, but nothing waited for their writes. One lazy commit then had them all.

**Fix.** The ledger commits once 1,024 keys have changed since its last tick, whatever changed them.

**Test.** `a_backlog_that_ends_at_a_restart_holds_up_no_call` in `crates/lab/sim/tests/scripted/waits.rs`.
