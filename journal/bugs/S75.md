# S75: for an hour after a lost disk, a takeover left retries refused until the partner was back

**Found by** a model testing the fix of [W80](W80.md), from which it came.

**How it showed.** A site with a standby had lost its disks, come back and been in step again. Its active machine then died between the [two commits](L73.md) of calls with tokens for a slave at the same node.
The survivor served new calls, but 3 of 12 retries still got `catching_up` over 10 s later, in each of 7 runs. None did if no disk had been lost, or before W80's fix.

**Cause.** A lone machine holds a key that has only its memo if a lost history may have issued it. W80's fix made that doubt outlast the run that found the disk old.
It then took in keys that were made after the loss, whose second commit no lost history can have.

**Fix.** The record of the lost disk holds a ceiling, and a run whose disk is vouched for holds only the keys whose serials are below it.
Each loss sets the ceiling above every serial. At the first tick with a lease, which is above all that earlier runs used, it falls to the next serial.

**Option that lost.** Holding keys only in the run that found the disk old needs no ceiling. But after a second start, a retry would get new keys although a reply had carried the first.

**Cost.** One more write after a lost disk. The record, which no release has, holds a number instead of a flag.

**What is left.** A key that is numbered between the lease and that tick is held as if it were from before the loss.

**Tests.** In `scripted/standbys/exposed.rs`: `a_takeover_some_time_after_a_lost_disk_holds_up_no_retry_of_a_later_call`, and `a_lone_machine_with_an_old_disk_…`, which now starts a second time too.
