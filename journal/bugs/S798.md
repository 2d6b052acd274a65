# S798: a site that can serve nobody is never recovered if its lines lose 40% to 60%

**Known issue.** A site that can serve nobody is never recovered if its lines lose 40% to 60%. One with a hung disk was not within 25 s. Two sites that record for each other are not if both are lost. A recovery drill with 304 violations was not traced.

**Found by** a model reading the journal against the code.

**Where.** `journal/reviews/lost-sites.md`, `masks-and-callers.md`, at `39c58c8e`.

**Tests.** `crates/lab/sim/tests/scripted/witnesses/unrecovered.rs` shows the hung disk, and a site that is lost with its recorder.
