# A3095: `revoke` still waits while `apply --dry-run` is in a pager

**Found by** a model testing the fixes of backlogs and quotas.

**Promise.** CRT7, CRT27 and B9. A3047's page names this case, and its fix leaves it.

**Steps.** Pipe `admin apply --dry-run`, for a file that adds 3,000 applications, to a reader that stops, as `less` does. Run `admin revoke alice` in that directory.

**Expected.** Alice is refused at once.

**Got.** She is still served 15 s later. `revoke` does now say that it waits for another command.

**How often.** 2 of 2, and on 0.5.0. The control, read to its end, holds.

**Cause** (by A3047's page; not traced). The plan is printed under `edit.lock`. By reading, so are `approve`'s effects.

**Fix.** `apply --dry-run` prints its plan after it has given up the lock. So does `approve` its effects, unless it has `--yes`.

**Cost.** The plan appears only once it has been rehearsed.

**Test.** `bugs/cases/a3095_dry_run_in_a_pager_holds_the_directory.py`, which failed without the fix.
