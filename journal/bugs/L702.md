# L702: after 1,000 changes on one side, the other side of a race vanishes unlisted

**Closed.** The editions that one command signs in a row form a chain, and an edition keeps the highest number of each chain that has left its history (`crates/site/config/src/chains.rs`). So it follows only its true ancestors.

**Found by** a model testing access.

**How it showed.** The smaller side of a split enrolled Dave, who got a key, and restricted Carol. When the split heals, its nodes take the larger side's edition as if it followed theirs. No `config-conflict` is raised, and `pull` exits with 0 and lists nothing as lost. The restriction is gone. So is the enrolment, and Bob gets a final 400 for Dave's acknowledged key.

**Trigger.** A race in which one side makes over 1,000 editions before it is settled, the last of them a whole one. By its spacing of 200 ms, a stream into `batch` makes that many in 200 s. The smaller side must have revoked nothing, or the race is noticed.

**Promise broken.** OPS26, OPS33, OPS34 and OPS35, and B1 for the key.

**Cause.** An edition keeps 1,000 IDs, and claims to follow *any* edition whose number is at most `forgotten` (crates/site/config/src/edition.rs:174,428).

**The same mistake elsewhere.** By reading: an `--offline` change in a directory that is 1,000 editions behind is dropped unlisted too, and a lost move gets no stay, so IDs could fall. Editions that only revoke have the number 1, so after the first 1,000 changes their heads count as covered.

**Runs.** 3 of 3, and once by hand. The control held twice.

**Test.** `bugs/cases/l702_race_is_forgotten_after_1000_changes.py`.

**Cost.** About 20 bytes in every edition for each command beyond the last 1,000 changes. Editions that an earlier release had already forgotten still count by number. See [the decision](../decisions/chains-of-editions.md).
