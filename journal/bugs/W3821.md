# W3821: the log says that a standby is back when it has just fallen silent

**Found by** a model testing the fix of [S2417](S2417.md), on 65e30999. That fix brought it: b8b24627 logs "this machine carries on without its standby".

**Promise broken.** None on the list. The log tells an operator the opposite of what has happened. `status` and the alarms are not affected.

**Steps.** Stop a standby with SIGSTOP, and read its partner's log.

**How often.** 3 of 3. **Control:** it holds if the standby is killed, since its connection then closes and it is no heir.

**Cause.** `note_role` in `crates/site/node/src/engine/report.rs` goes by `Machine::is_alone`, which is false beside an heir. Giving the heir up changes no role, so no later line corrects it.

**Fix.** A machine with an heir logs that it carries on without its standby. It costs nothing.

**Test.** `bugs/cases/w3821_log_says_a_dead_standby_is_back.py` failed without the fix.
