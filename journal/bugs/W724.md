# W724: retention overtakes an export, which exits with 0 and is then called a forgery

**Found by** a model testing storage.

**What happens.** `[audit] megabytes` is lowered, the node is restarted, and `audit export` is run. It warns that entries are past retention, says "Exporting all that it has", and exits with 0. But
`audit query --export` refuses all of it, even the newest entries: "lines were removed, added or rewritten after the node signed". Nobody touched the file.

**Trigger.** Plain use: an export while retention works off a backlog, which the manual's remedy for a full disk causes. The blocks must hold over about 300 entries, as with batches, at a busy hub or after a refill.
At 16 blocks a fold, a backlog of hundreds of megabytes should last for tens of minutes.

**Promises broken.** `docs/storage.md#export`: the node signs each export, and it can be checked with no network (TRL12). The manual allows only "a gap between two exports".

**Cause.** Each page begins with a fold (`store/src/audit/reader.rs:171`), and each fold drops 16 more blocks (`table.rs:24,108`), while a page has only 5,000 entries. So reading drives retention past the reader.
The command then drops its cursor and starts over (`commands/audit/follow.rs:97-105`), but only an export's last page is signed, so the pages that it has written never will be. `Signatures::check` joins them to the next run and reports `NotAsSigned` (`attest.rs:115`), which a query takes for a forgery (`commands/audit/query.rs:161`).

**The same elsewhere (by reading).** `export --follow` leaves the same unsigned lines if a disk is lost or restored between two pages, or if a collector that stopped between two pages comes back after retention has passed it. That spoils the collector's whole file.
`fetch_export` (`commands/audit/mod.rs`) does not look for the hole at all, since `Rows::walk` skips to the new start in silence (`rows.rs:92`). It serves `audit verify --dir`, and the trail that `retire-node`, `replace` and `remove-standby` keep, which is then the only copy.

**Runs.** 2 of 2. The control, with the limit unchanged, held.

**Fix.** The node signs each page, with the export's start and whether more follows, so a hole is a gap between two signed parts, and dropping a part still shows. `audit export`, `verify` and the trails that departing machines leave all name a hole, and the first two exit with 1. A caller that does not ask for parts gets the earlier form.

**Test.** `an_export_that_retention_overtakes_has_a_gap_and_still_cannot_be_shortened`, and the script, which now wants the newest key found whatever the exit code.

**A narrower case.** If the collector crashed within a page, and the node lost that page before it returned, those lines were never signed and spoilt the file.
With `--cursor`, the collector now syncs each page to its draft before it writes any of it, and the next run writes that draft again. That costs a second write of each page. `bugs/cases/w724_collector_crashes_within_a_page.py` tests it.
