# W2500: a master that moves away and back within 3 s of a refused call gets a lower ID

**Found by** a model testing the core.

**Promise broken.** IDS2, IDS3 and B5.

**Takes** one slow sync at a far recorder, and two quick moves. Nothing is killed.

**Steps.** `west` has no standby, and is 120 ms from its witnesses.

1. One sync at the recorder takes 85 ms, so Alice's `enc_keys`, with no token, gets `overloaded`.
2. `admin move alice --node north` exits with 0. She gets a key there.
3. `admin move alice --node west` exits with 0, and says that IDs carry on above north's.
4. She asks at `west`, 1.1 s after step 1.

**Expected** a higher ID. **Got** the refused call's key, unmarked: `19d05ae6-ad00-…` after `19d05ae6-c000-…`. No calls overlap.

**How often.** 4 of 4. With no slow sync it held in 3 of 3.

**Cause,** by reading. It is new with the fix of L1541. `look` in `crates/site/core/src/service/issue.rs` calls `Overdue::resume` before `admit`, which alone checks `Moves::floor`. `resume` compares the kept IDs only with `pair.sent`, which knows of this node's replies.

**Fix.** `Overdue::resume` asks `Common::last_elsewhere`, as a new order does, for the highest ID that another home or copy may have given the pair. A kept reply at or below that is withdrawn. None is resumed while that is unknown, or the site may have been recovered.

**Elsewhere.** Far keepers and `evacuate --back` are [W2855](W2855.md).

**Test.** `a_reply_that_waited_for_a_far_recorder_…`, in `crates/lab/sim/tests/scripted/moves/kept.rs`.
