# L1261: one change names only its first 10,000 enrolments

**Found by** a model reading the fix of [L736](L736.md).

**Promise broken.** The trail has each change with "each old and new value" (`docs/storage.md#the-audit-trail`). If one `apply` or `sync` enrolled over 10,000 applications, the trail only counted the rest.

**Cause.** Nodes enter what an edition says of its change, and `crates/operator/cluster/src/deployment/save.rs` bounded that.

**Fix.** An edition names every enrolment. A change with over 10,000 is refused, before anything is written, if the edition's descriptions would pass 16 MiB. The error says to enrol fewer at a time, or to use `admin batch`.

**Not taken.** Signing several editions in one command would save nothing, since each carries the descriptions that the trails may still lack. They would have to be published in turn, as `batch` does.

**Cost.** A node holds the description, as text and as lines, until a later whole edition drops it. That adds to [P194](P194.md). Its script's 250,000 enrolments took this much, in debug builds:

| | MB | Runs |
|---|---|---|
| With 10,000 named, from that page | 125 | |
| With all named, in one commit | 479 | 1 |
| Entered 4,000 at a time, each part folded before the next | 294, 301 | 2 |
| Also with no second parse of an edition that the node holds, and a description over 2 MiB dropped once two trails have it | 185 | 1 |

A crash between two parts has the change entered again from its start, so some lines come twice and none is lost. The rest would go if the description travelled as a file beside the edition, which needs a new format.

**Tests.** `bugs/cases/l1261_enrolments_past_ten_thousand.py`, and `a_description_of_megabytes_…` in `crates/site/config/tests/editions.rs`.
