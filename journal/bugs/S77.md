# S77: one hand-over set off others without end

**Found by** a model that joined two covered sites by a line of 10 Mbit/s, with 18,000 keys in their ledgers. After one hand-over their pairs got no key for as long as it watched.

**Cause.** The new session [flooded the line](S78.md). Each active machine's pings waited behind that, while its standby's connection was empty. So it gave way, which opened another session.

**Fix.** Any message from a peer now counts as its answer. A machine that has given way reports the peers that it missed as unreached for a minute, so its partner does not hand back for them.
See [changes of role](../decisions/changes-of-role.md).

**Test.** `a_change_of_role_on_a_slow_line_…` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
