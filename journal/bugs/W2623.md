# W2623: `report` lists an orderly restart as a takeover from a machine that "was paused, or short of CPU"

**Found by** a model testing the operator's tools.

**Promise.** TRL43, and `docs/history.md`: a `takeover` is from a machine that ran late or synced slowly.

**Takes.** Plain use, such as the runbook's upgrade. The new process must wake 50 ms late in its first second. On two shared cores it did so by 56 to 120 ms.

**Steps.** Send SIGTERM to a site's active machine, and start it again at once. Do that three times, and run `report`.

**Expected.** Changes of role, and no blame on the CPU. Each was a hand-over.

**Got.** Three `takeover` events, such as "west was paused, or short of CPU". An operator would look for a starved host after each upgrade.

**How often.** 9 of 9 restarts, in three runs. The control, which starts the machine 5 s later, passes.

**Cause, traced.** `reason_for_takeover` in `crates/operator/report/src/site.rs` looks for "was active" and for `ran-late` separately, in any run of the other machine, within 3 s on either side. So it takes the first from the run that stopped, and the second from the next run, which began after the role had changed.

**Fix.** The role and the delay are taken from one run, which was active before the takeover. If that run ended then, it gave up its role by stopping or crashing, and no reason is given. That covers `slow-sync` too.

**Cost.** A slow machine that is killed within a second of losing its role is not named.

**Test.** `a_takeover_is_blamed_only_on_a_run_that_was_active_and_went_on`, in `crates/operator/report/src/tests.rs`.
