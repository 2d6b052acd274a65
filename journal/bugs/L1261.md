# L1261: one change names only its first 10,000 enrolments

**Known issue.** If one `apply` or `sync` enrols over 10,000 applications, the trail only counts the rest. It has any certificates that the command made for them, but not their nodes or terms. `admin batch` names them all.

**Found by** a model reading the fix of [L736](L736.md).

**Promise broken.** The trail has each change with "each old and new value" (`docs/storage.md#the-audit-trail`).

**Cause.** Nodes enter what an edition says of its change, and `ENROLMENTS_NAMED` (`crates/operator/cluster/src/deployment/save.rs`) bounds that. `batch` signs an edition for each 1,000 lines, so it never gets there.

**Not taken.** Without the bound, a million enrolments would put over 40 MB in the edition, near the 64 MiB that a node takes from an operator, and add to [P194](P194.md). That is an estimate.

**Fix to try.** Send a long description as a file beside the edition, which has only its hash.

**Test.** `bugs/cases/l1261_enrolments_past_ten_thousand.py` expects the failure.
