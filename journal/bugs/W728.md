# W728: settings that a node takes at its start are in no trail

**Found by** a model testing storage.

**What happens.** `quota_keys` and `[audit] days` are changed in `node.toml`, and the node is restarted. The new values are in force, and the trail has only `stopped` and `started`. The same edit with SIGHUP is recorded, with its old and new values.
So a cut of the trail's own retention leaves no trace.

**Trigger.** Plain use. The manual itself says to edit and start, after a full disk and for a name, address or folder.

**Promise broken.** `docs/storage.md#the-audit-trail`: `changed` is recorded for "a change of configuration: who made or approved it, each old and new value, and the subject and fingerprint of each new CA or certificate" (TRL3).

**Cause.** `ChangeTrail::open` passes no earlier configuration (`crates/site/node/src/change_trail.rs:28`), so `unsigned_change` is skipped (line 78). `editions.txt` remembers only editions.

**The same elsewhere (by reading).** A certificate that is replaced while the node is down; unsigned maps and applications; and a change by `sync` or SIGHUP, if a crash comes after the files are written and before the entry is.

**Runs.** 2 of 2. The control held.

**Fix.** The data folder's `installed.json` has the settings, certificate and unsigned files that were last entered. Each start and each change enters the difference from those, so a crash between a change and its entry loses nothing either.

**Test.** The script.

**Limit.** The first start with no such file, as after an upgrade or a lost disk, has nothing to compare with.
