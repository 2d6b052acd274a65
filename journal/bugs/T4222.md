# T4222: the search counts a key's lifetime while neither machine runs its node

**Known issue.** The search reports `Outlived` for a key whose source was cut off with no active machine. The node keeps to the [threat model](../../docs/threat-model.md), by which a key can outlive its lifetime by the time for which its master's node was down.

**Found by** the fault search, on seed 12094725405884, and traced by a model.

**How it shows.** A key within node 2 is issued at 2.03 s, with a lifetime of 40 s. The site is cut off at 11.78 s, just as its slow disks recover, and has no active machine until 23.16 s. It raises `no-active`. On its return it gives the key 30.1 s more, so the key would end at 53.3 s, which is 11.3 s late. The search fails it at 52 s, and the run ends there.

**Cause.** A key ages only while its node runs. `must_be_erased_s`, in the checker, allows for the time in which the source was stopped. It allows for a cut only after a lost disk.

**A fix to try.** Have the simulator tell the checker when a node has no active machine, and allow for just that time. To allow for every cut would be looser than the promise. The check was left as it is.

**Test.** `a_seed_of_t4222_is_still_judged_to_keep_a_key_too_long` in `crates/lab/sim/tests/search.rs`, expected to fail.
