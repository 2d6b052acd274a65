# L3881: an old disk ended keys before it had heard of a rise, if the slave's node was silent for a few seconds

**Known issue.** It is mended only where the witnesses have shown the disk to be old. A key can still get 400 before its raised lifetime, after a restore from just before the rise.

**Found by** a model testing the fix of [K2441](K2441.md). No release has it.

**Promise.** KEY21, that a rise holds for waiting keys. Its exception lets a rise be lost with the disk and settings of the master's node. But [L70](L70.md) confines that to a slave's node that is silent for a whole former lifetime from the restart.

**Steps.** With a lifetime of 20 s, Alice takes 190 keys in 19 s. Copy west's folder. Raise the lifetime to 300 s everywhere. Restore that copy and start west, while east is down. Start east, and Bob collects.

| East is down for | Keys that get 400 | Before that fix |
|---|---|---|
| 0 s, the control | 0 | 0 |
| 2 s | 2 | 0 |
| 8 s | 61 | 0 |

Each is one run. It also showed with only the disk restored, where a fall had followed the rise, in 2 of 2 runs. Retries then got new keys.

**Cause.** An old disk takes the other end's longest lifetime once it has heard that. A restart used to give each key a whole lifetime for this. Then `Terms::expiry` (`core/src/stock/ledger/terms.rs`) gave it only what was left when the copy was made. West ended it, and had east erase it.

**Fix.** Once a disk is found to be old, none of its keys ends within a lifetime of the start, until the other end has given its age.

**Cost.** While that end is silent, such a key can outlive its end by up to a lifetime. A rollback that no witness sees gets no such time.

**Test.** `an_old_disk_waits_to_hear_of_a_rise`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`, between sites and within one. It fails without the fix.

**What is left.** `bugs/cases/l3881_old_disk_ends_keys_before_it_hears_of_a_rise.py` still shows it, with a copy that is a few seconds old. That run was not traced. Probably no witness had noted a later commit, or the node was not admitted while east was down.

[A patch](../unfinished/L3881-wait-to-hear-the-other-end.patch) gives every loaded key that time until the other end has been heard. The script then held, in one run. But three tests in `ages.rs` found keys kept too long, probably since `on_longest_lifetime` does not ask for a new scan. No seeds were run on it.
