# W2321: a retry can get new keys after both applications have moved off a dead node

**Known issue.** It is not traced, so the judge may be at fault.

**Found by** [the last check's seeds](../reviews/last-check-seeds-0.5.0.md), 12096427907610, within the fault budget. That seed passes on 0.4.0's build.

**How it shows.** A node with both applications issues keys at 10.1 s, with a lifetime of 12, and dies at 11.1 s. The master moves at 12.9 s, and the slave elsewhere at 18.9 s. At 19.7 s the master's retry gets other keys.
Seven seeds past the budget give a retry new keys too, and are not traced either. They pass on 0.4.0's build, whose judge excuses more ([T782](T782.md)).

**No fix was tried.**

**Test.** `the_seeds_of_w2320_w2321_and_k2322_show_them`, in `crates/lab/sim/tests/search.rs`.
