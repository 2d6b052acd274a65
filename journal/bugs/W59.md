# W59: one stall of a covered machine listed a pair that was served

**Found by** a model testing the clients. It is another case of [W47](W47.md).

**How it showed.** The active machine stalled during a call, and the client had its key from the other. The first woke and refused its stale copy. It then listed the pair for up to 10 minutes, and `status` exited with 1.

**Cause.** The refusal was dated from the waking, so the partner's audit entry looked like an earlier key.

**Fix.** For a second after it has run 50 ms late, a machine with a partner does not list pairs for `catching_up`. Dating the refusal earlier would not do, since the partner's entry can come before it.

**Cost.** A pair that asks only that machine, and only in that second, is not listed. Its refusal is still counted.

**Tests.** `monitoring::a_machine_does_not_list_a_pair_for_a_call_that_waited_through_its_stall`, and `a_stall_hides_only_…` in `crates/site/node/src/refused.rs`.
