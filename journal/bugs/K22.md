# K22: a retired link simulator's pad stayed in use

**Found by** a model testing the operator's tools. It is another case of [K5](K5.md).

**How it showed.** After `retire-simulator`, 30 of 30 rekeys were served under the revoked simulator's pad.

**Cause.** The command changed its links' URLs itself, and drew no generation.

**Fix.** Each link that leaves a simulator gets a new generation.

**Test.** `hosts::links_get_new_generations_when_a_simulator_leaves_or_a_machine_is_forced_out`.
