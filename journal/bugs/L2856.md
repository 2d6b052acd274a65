# L2856: `retire-node` loses a key within a silent node, if its one neighbour is back on a very recent copy

**Known issue.** No fix has landed.

**Found by** a model testing the core.

**Promise broken.** OPS65, OPS66 and KEY3. The threat model says that such a copy passes for current, but names only the loss of a partner's keys.

**Takes** one dead node, and one old disk, within the budget.

**Steps.** `north` is the only neighbour of `west`, and its recorder. Copy its disk. Alice takes a key for Anna, both at `west`. Kill both nodes, and start `north` on the copy. Run `evacuate west --stopped` and `retire-node west`, with no `--force`.

**Expected** a refusal, since only the disk of `west` has the key. **Got** exit status 0, and 400 for Anna.

**How often.** 4 of 4, with copies up to 1 s old. It was refused with the disk kept, emptied or 3 s old, once each. It was also refused in all 10 runs with another keeper or recorder.

**Cause,** by reading. `Machine::custody` (`crates/site/core/src/machine/custody.rs`) lists deeds, and says whether its recording is whole only after a recovery. `check_no_key_is_within` (`crates/operator/cluster/src/departures/custody.rs`) takes an empty list for none. `check_has_its_keys` notices only a disk that the witnesses caught.

**Fix.** Have `Custody` say for each source whether this run has recorded it throughout. Refuse unless a recorder or keeper has. That would also refuse after a plain restart of both. Or state the limit.

**Test.** `bugs/cases/l2856_retirement_trusts_a_restarted_recorder.py`.
