# W702: a delta exits with 0 while its node awaits an edition and serves nobody

**Closed.** Each machine that is sent deltas is asked what it awaits, by the check that whole editions use.

**Found by** a model testing access.

**How it showed.** With 10,000 applications, `enrol` says "In force on 3 of 3 processes" and exits with 0. The new application's node awaits an edition that the directory lacks, and answers `catching_up`. With few applications the same command exits with 1.

**Trigger.** A colleague's command is killed while it sends a large edition, and a node restarts.

**Promise broken.** OPS50: any change exits with 1 in that state.

**Cause.** Only `update_machine` asks what a machine awaits (crates/operator/cluster/src/sync.rs:211). The path for deltas does not (sync.rs:82), and nor does `glance`.

**The same mistake elsewhere.** W95 mended this for whole editions. By reading, one operator's `revoke` under approvals lacks the check too.

**Runs.** 3 of 3, and once by hand. The control held twice.

**Test.** `bugs/cases/w702_delta_hides_an_awaited_edition.py`.

**Cost.** One more round trip before the command ends.
