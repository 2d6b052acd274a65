# K2322: after two moves, a collected key can stay stored at its slave's former home

**Known issue.** The cause has not been found.

**Found by** [the last check's seeds](../reviews/last-check-seeds-0.5.0.md), 8797893023691, within the fault budget. Seed 12096627906708 also leaves a collected key stored. Both pass on 0.4.0's build.

**How it shows.** A slave moves twice, and collects the key at its source, which is now its home. The home in between has a copy. It asks the source every 5 s, gets no answer, and still has the key when the run ends, 27 s later.

**No fix was tried.**

**Test.** `the_seeds_of_w2320_w2321_and_k2322_show_them`, in `crates/lab/sim/tests/search.rs`.
