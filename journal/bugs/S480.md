# S480: a machine that missed a change of `approvals` took no later change

**Found by** a model testing [two-person control](../reviews/approvals.md), before its release. With a machine off, the rule went from 3 to 2. It then refused every edition that two had signed. The rule could also be turned on without it, and it would go on obeying one operator.

**Cause.** A node judges an edition by the rule that it has in force.

**Fix.** `apply` and `approve` refuse to begin, change or end the rule unless every machine answers. One that fails in the moment between that check and the sending is reported as not updated.

**Test.** `the_rule_waits_for_every_machine_and_then_takes_as_many_operators_as_it_says` in `processes/approvals.rs`.
