# S798: a site is not recovered if its recorder is lost too, or its line loses 20% to 30%

**Known issue.** A site is not recovered if its recorder is lost with it. Nor need it be if its line loses 20% to 30%, although it then refuses most calls. Evacuate it by hand. A recovery drill with 304 violations was not traced.

**Found by** a model reading the journal against the code.

**Where.** `journal/reviews/lost-sites.md`, `masks-and-callers.md`, at `39c58c8e`.

**Fixed in part.** A machine whose disk has hung no longer answers its witnesses' hails, so its site is recovered.

A witness also takes a site for silent while a hail is overdue, if 20 of the last 32 had no answer before the next. In virtual time, a site with a standby at 40% loss was recovered within 25 s in 10 of 10 runs, against 4 before. This was not run on real processes.

| Loss | Calls served | Hails missed, of 32 | Recovered within a minute, of 8 |
|---|---|---|---|
| 10% | 90% | Up to 6 | 0 |
| 20% | 33% | 7 to 16 | 0 |
| 30% | 8% | 14 to 24 | 5 |
| 40% to 60% | Hardly any | Over 20 | 8, within 16 s |

A limit of 14 also recovered lone sites at 20% loss. It was not taken, since the next cost then comes at 20% too.

**Cost.** When every line of a network loses 30% or more, sites are recovered to nodes that are no better off, and an operator must bring their applications back. Before, that took 40%, and was rarer.

**Why the recorder is needed.** A site and its recorder that are cut off together go on serving, and the rest cannot tell that from their loss. Each reply would have to wait for most of the witnesses.

**Tests.** `crates/lab/sim/tests/scripted/witnesses/unrecovered.rs` has the hung disk and the lossy line, and shows a site that is lost with its recorder.
