# W1022: after going back, the trail reports an edit that nobody made

**Known issue.** If an operator changes a machine's settings while it is back on 0.3.0, its next upgrade enters that change again, by "whoever edited its files while it was stopped".

**Found by** a model testing upgrades.

**Promise broken.** A `changed` entry says who made the change (`docs/storage.md#the-audit-trail`).

**Trigger.** A network that 0.3.0 had set up was upgraded, and went back, by the runbook. `admin sync` lowered east's `quota_keys`, and the trail said so. After the second upgrade it had that change a second time, as an edit on the stopped machine. That reads as tampering. By reading, a renewed certificate does the same.

**Cause.** `record_installed` (`crates/site/node/src/change_trail.rs`), the fix of [W728](W728.md), compares with `installed.json`, which 0.3.0 does not keep up. The script stands in for that release by putting the file back.

**Fix to try.** Note in the file which start wrote it. If the trail has a later start, do not say that the machine was stopped, or skip a change that it already has.
