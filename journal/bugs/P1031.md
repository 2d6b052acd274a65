# P1031: a standby that wakes during a hand-over waits for the machine that is stopping

**Found by** a scripted fault test, once [another fix](L782.md) had moved its timing by 4 ms.

**How it showed.** The standby was paused for 60 ms as the active machine got SIGTERM. The next call was refused with `catching_up`.

**Cause.** The standby's patience had just run out, so it left the session before it read the last commit. The stopping machine then offered a later disk, and the standby let it go first for 300 ms. But such a machine never leads.

**Fix.** A stopping machine that would be let go first says that it is unfit instead.

**Test.** `a_copy_of_the_standby_does_not_spoil_a_handover` in `crates/lab/sim/tests/scripted/copies.rs`, unchanged.

**Cost.** None in service or format. It was not timed alone.
