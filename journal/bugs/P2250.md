# P2250: an heir waited for the hung disk that its partner had given way for

**Found by** a model, hanging a busy site's disk on real processes.

**How it showed.** The active machine gave way after 100 ms, but its standby served only 200 ms after that, on an idle core. About 4,200 rekeys were missed, in each of two runs.

**Cause.** A machine says that it is unfit while a commit has taken too long, and allows a commit longer when it runs late itself. Stopping a busy node makes it late, so it offered to follow just after giving way. Its heir named it in the first view, and then had to time it out and drop it.

**Fix.** A machine that gives way for its disk is unfit until that commit ends.

**Test.** `an_heir_does_not_wait_for_the_disk_that_its_partner_gave_way_for`, in `crates/lab/sim/tests/scripted/starving.rs`.
