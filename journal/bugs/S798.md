# S798: a site that can serve nobody is never recovered if its lines lose 40% to 60%

**Known issue.** A site that can serve nobody is never recovered if its lines lose 40% to 60%, or if its recorder is lost with it. Evacuate it by hand. A recovery drill with 304 violations was not traced.

**Found by** a model reading the journal against the code.

**Where.** `journal/reviews/lost-sites.md`, `masks-and-callers.md`, at `39c58c8e`.

**Fixed in part.** A machine whose disk has hung no longer answers its witnesses' hails, so its site is recovered.

**Tests.** `crates/lab/sim/tests/scripted/witnesses/unrecovered.rs` has the hung disk, and shows a site that is lost with its recorder. None shows the lossy line.
