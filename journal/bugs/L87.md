# L87: the operator's own DNS made a running site look dead

**Found by** a model testing name resolution. Questions got 5 s and the change 30 s, so with slow DNS `replace` skipped its checks, and still shut the site out.

**Fix.** Silence towards the operator proves nothing. A machine leaves as dead only if its partner, or else its neighbours, do not hear it. If none of them answers, its name must resolve in half the time that a question gets.
`status` goes by the neighbours too, and says "unknown" if no node answers.

**Test.** `hosts::a_machine_that_only_the_operator_cannot_reach_is_not_taken_for_dead`.

**It came back,** and the last check of 0.4.0 found that by the first script. Since the fix of [S650](S650.md), a look-up outlasts the question that began it, and is remembered. So the name then resolved at once, although the machine had never been dialled.
Now it is asked once more after its name has resolved. That costs up to 5 s more, only when no other machine can say. `bugs/cases/l87_slow_dns_hides_a_running_machine.py` fails without it.
