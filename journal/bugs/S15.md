# S15: a stopping machine won the vote, and exited with it

**Found by** a model testing the core.

**How it showed.** After SIGTERM the active machine handed over. Its partner was silent while it loaded a large ledger, so the stopping one claimed, won and exited. The site waited for an operator.

**Cause.** The daemon asked only for a handover. The machine did not know that it was stopping.

**Fix.** It is told. From then on it withdraws any claim and makes none, reports that it could not win, and gives way as soon as its partner is in step. That holds for a standby too.

**Cost.** A machine whose partner fails in its last 100 ms serves no more.

**Test.** `single_faults::a_machine_that_could_not_serve_takes_no_vote_while_its_partner_is_held_up`, and `single_faults::a_signal_to_stop`.
