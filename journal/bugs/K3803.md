# K3803: on an old disk, a key that its deed had dated took the longest lifetime of any other

**Found by** the fault search's check of each key's end, on seed 12094722105900, one of 500 with short lifetimes.

**How it showed.** The lifetime had fallen from 40 s to 3 s. Node 7 issued a key within its site, and went back to a disk that was a second old. The key then lasted for 40 s from the restart.

**Cause,** from a trace. The disk had the key as ready, and the recorder's deed gave its lifetime. But the deed came before the witnesses had shown the disk to be old, and `Ledger::on_old_disk` doubted every stamp up to that moment. Such a key takes the peers' longest lifetime until another holder gives its age, and its keepers had not been told one. On an empty disk, or if the deed came later, the key had its own lifetime.

**Fix.** Only the stamps that were on the disk are doubted. A deed no longer stamps a key anew that was dated already, since that would end the doubt about a later rise.

**Cost.** None. A key that its deed dates has a whole lifetime from then, in which to hear of a rise.

**Test.** `the_seed_of_k3803_passes` in `crates/lab/sim/tests/search.rs`, which failed without the fix.

Seed 4398046511552 failed the same check for another reason, which is [K4040](K4040.md).
