# W1022: after going back, the trail reports an edit that nobody made

**Found by** a model testing upgrades.

**Promise broken.** A `changed` entry says who made the change (`docs/storage.md#the-audit-trail`).

**Trigger.** A network that 0.3.0 had set up was upgraded, and went back, by the runbook. `admin sync` lowered east's `quota_keys`, and the trail said so. After the second upgrade it had that change a second time, as an edit on the stopped machine. That reads as tampering. By reading, a renewed certificate does the same.

**Cause.** `record_installed` (`crates/site/node/src/change_trail.rs`), the fix of [W728](W728.md), compares with `installed.json`, which 0.3.0 does not keep up. The script stands in for that release by putting the file back.

**Fix to try.** Note in the file which start wrote it. If the trail has a later start, do not say that the machine was stopped, or skip a change that it already has.

**Fix.** The file says when it was written. If the files differ at a start, the node looks for installations in its trail since then. It skips a change that is the last of those.
If there were others, it enters the whole difference, by "whoever changed its files since this release last ran", since 0.3.0 enters no edit that was made while it was stopped.

**Test.** `bugs/cases/w1022_going_back_invents_an_edit.py`.

**Cost.** A start with changed files makes one query of the trail first. That was not timed.
