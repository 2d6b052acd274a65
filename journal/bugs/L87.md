# L87: the operator's own DNS made a running site look dead

**Found by** a model testing name resolution. Questions got 5 s and the change 30 s, so with slow DNS `replace` skipped its checks, and still shut the site out.

**Fix.** Silence towards the operator proves nothing. A machine leaves as dead only if its partner, or else its neighbours, do not hear it. If none of them answers, its name must resolve in half the time that a question gets.
`status` goes by the neighbours too, and says "unknown" if no node answers.

**Test.** `hosts::a_machine_that_only_the_operator_cannot_reach_is_not_taken_for_dead`.
