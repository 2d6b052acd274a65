# S3075: the new alarm `no-recovery` makes an upgraded machine unreadable to 0.5.0's commands, and the roll never ends

**Found by** a model testing the core's fixes. **New,** with the fix of S2650 (937989d3). Run on 5b11a075.

**Promise broken.** The runbook's upgrade: "Until `finalise`, make every change with the old release's command", and its loop on `status --json`.

**Takes** no fault: a network of 0.5.0 with a site that has one witness and an application with a recovery node, which 0.5.0 accepts.

**Steps.** Deploy S2650's ring of two cities under 0.5.0. Restart `west` on the new program. Use 0.5.0's `status`, `enrol`, `move` and `sync`.

**Expected** all to work. **Got** "the reply is malformed: unexpected JSON" from `west`. `status` exits with 1, `enrol` and `sync` with 1, and a `move` to it with 2 ("does not answer"). `west` serves all the while. Going back mends it, and `report` and `audit query` work throughout.

**How often.** 1 of 1, with no timing in it. **Control:** with all four nodes near, it holds.

**Cause,** by reading. `Loaded`'s alarms (`crates/site/config/src/loaded.rs`) put `AlarmKind::NoRecovery` in the status, and 0.5.0 cannot read an unknown kind. W2321's page avoids a new alarm for just this reason.

**Fix.** It is a member of the status, which a former release passes over, and `status` makes a warning of it.

**Test.** `after_its_list_is_cut_short`, in `bugs/cases/s2650_recovery_with_one_witness.py`. The script that found it needs a build of 0.5.0.
