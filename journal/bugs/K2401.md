# K2401: a key that was dropped while it was being sent again was later shipped with no bytes

**Found by** the last check's seed 4399846512664, as key bytes used twice. None were.

**Cause,** traced by a model studying the seeds. `Restoring::on_arrived` counted the bytes as arrived, but could not send `Restore`. When the key returned, it shipped the remaining zero bytes, and the judge took the second empty span for a reuse.

**Fix.** Such an arrival is discarded. The judge is unchanged.

**Test.** `the_seeds_of_w2320_k2322_k2401_and_s2423_pass`, in `crates/lab/sim/tests/search.rs`.
