# L1261: one change names only its first 10,000 enrolments

**Found by** a model reading the fix of [L736](L736.md).

**Promise broken.** The trail has each change with "each old and new value" (`docs/storage.md#the-audit-trail`). If one `apply` or `sync` enrolled over 10,000 applications, the trail only counted the rest.

**Cause.** Nodes enter what an edition says of its change, and `crates/operator/cluster/src/deployment/save.rs` bounded that.

**Fix.** An edition names every enrolment. A change with over 10,000 is refused, before anything is written, if the edition's descriptions would pass 16 MiB. The error says to enrol fewer at a time, or to use `admin batch`.

**Not taken.** Signing several editions in one command would save nothing, since each carries the descriptions that the trails may still lack. They would have to be published in turn, as `batch` does.

**Cost.** A node holds the description while that edition and the next are in force, and enters it in one commit. That adds to [P194](P194.md): its 250,000 enrolments in one `sync` took 479 MB in one run of a debug build, where its page has 125 MB. Entering them a part at a time may cut that, and was not tried.

**Test.** `bugs/cases/l1261_enrolments_past_ten_thousand.py`.
