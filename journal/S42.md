# S42: a refused copy of the standby turned SIGTERM into a site that stays stopped

**Found by** a model testing the changes of role and the witnesses. **Open.**

**How it shows.** A copy of the standby is started, and gets no role. The first machine gets SIGTERM. The copy and the standby both become active, and the witnesses stop the real one for good. The site gives `catching_up`, even once the copy has gone.

**Cause.** As in [L48](L48.md), a spurned copy goes on offering, so the machine that gives way can hand over to both. The lasting stop is new with [L10](L10.md)'s fix.

**Fix to try.** That of L48. One attempt is described there.

**Test.** `bugs/cases/s42_refused_copy_spoils_a_handover.py`, which fails by timing.
