# S49: a short cut left a site without cover for a minute

**Found by** a model testing the core.

**How it showed.** A cut of over 1 s lost a page of the audit trail that one machine had asked its partner for. `covered` stayed 0 for 58 s, with both in step.

**Cause.** The partner's end of the connection timed out in the cut, and its reset was lost. The asker had nothing unacknowledged, and probed only after 60 s.

**Fix.** Whoever dials for an exchange, of the trail or of editions, has the kernel probe each second of silence. A paused or slow partner's kernel still answers.

**Cost.** A packet each way for each second that such an exchange waits.

**Not this bug.** A killed `remove-standby` leaves its order to stand alone in force for the minute that the manual gives.

**Test.** `bugs/cases/s49_cut_stalls_the_copy_of_the_trail.py`, since only root can drop packets.
