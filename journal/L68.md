# L68: a slave is told that an acknowledged key is gone

**Found by** the fault search, in 26,000 fresh seeds. **Open.** `keybraid search --seed N` replays each. A partial fix exists as [a patch](L68.patch), and is not merged.

| Seeds | Cause | With the patch |
|---|---|---|
| 770001173, 770010337 | A bug. A node lost its disk, and then a link. For a key between two of its applications it asks only its present [keepers](L33.md), and a broken ring leaves none for a shielded key. It answers 400 without waiting for the shares. | Pass |
| 770010551 | The same faults, and the node then starts again without the link. That would make it forget its former keepers, which is inferred from the faults and was not traced. | Still fails |
| 770008105, 770009021, 770009341, 770013569, 2199023956685 | Both of the key's nodes lost their disks at once, which no promise covers. The search gives no excuse, because a second copy of one machine still had the key (`Watch::look` in `search/disks.rs`). One key of each seed was followed on the disks. | Still fail |
| 770003751 | Both nodes lost their disks too. The second copy was the one left running, and it erased the key about a second later. Why was not traced. | Still fails |

**The patch.** A node remembers for one run which neighbours a change of links has ruled out, and waits for them for a key lifetime before it calls a key unknown.

**Fixes to try.**

- The configuration could list removed links for a key lifetime, so that a restart does not forget them.
- A moved slave's search (`forwarding.rs`) and a master's retry (`for_masters.rs`) also ask only the present keepers.
- The search should not count a second copy's key once a fault has taken that key from the original's disk. This is not written, and needs a review.

**Cost of the patch.** After a link is removed, an earlier run's finished key gets `catching_up` and not 400 while a former keeper cannot answer, for at most a lifetime.

**Tested with the patch.** `scripted/former_keepers.rs` fails without it and passes with it. All 425 scripted tests pass, as do the 2,000 seeds, the open bugs' seeds, the core's tests, fuzzing, and the simulator's `devices` and `models`.
770010337 was replayed on an earlier draft of the same rule. Scenarios were cut off unfinished. Planted bugs and process tests were not run.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`. The patch makes 770001173 a plain assertion and moves the mark to 770010551.
