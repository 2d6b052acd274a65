# K2322: after two moves, a collected key can stay stored at its slave's former home

**Found by** [the last check's seeds](../reviews/last-check-seeds-0.5.0.md), 8797893023691, within the fault budget. Seed 12096627906708 also leaves a collected key stored. Both pass on 0.4.0's build.

**How it shows.** A slave moves twice, and collects the key at its source, which is now its home. The home in between has a copy. It asks the source every 5 s, gets no answer, and still has the key when the run ends, 27 s later.

**Cause,** traced by a model studying the seeds. `Seeker::follow_moves` dropped promises but not searches. A paused holder answered after the slave had left, and the key was admitted at a node whose questions its holders ignore.

**Fix.** A node drops its searches for a slave that has left, and admits a guest only while it is that slave's home. In the second seed the judge was wrong: it took a reader at the source for both holders, and now names the destination.

**Test.** `the_seeds_of_w2320_k2322_k2401_and_s2423_pass`, in `crates/lab/sim/tests/search.rs`.
