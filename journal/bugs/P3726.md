# P3726: an heir issues keys for 3 s for a far node that has long been down

**Known issue.** It takes a change of role at the master's node while the slave's is down. The keys are not lost, but cannot be collected until that node is back.

**Found by** a model checking a record of clients, on bc15efe4. Release 0.5.0 has it too.

**Promise broken.** KEY26: no key is issued more than 3 s after the slave's node has failed. [P2447](P2447.md) is only about those first 3 s.

**Steps.** `west` has a standby, and `east` is a round trip of 20 ms away. Rekey for 4 s, and pause `east`. Wait 5 s, until Alice gets `peer_unreachable`. Kill west's active machine, and go on calling.

**Expected** `peer_unreachable`. **Got** keys for 3 s more.

**How often.** 20 of 20. It also showed with SIGTERM for the kill, and with `east` killed. With both of those it showed in 1 of 4. **Controls:** it holds if the roles stay, or if `east` is near.

**Cause,** by reading. The heir inherits the pledged keys, and counts `TRUST_SILENCE` (`stock/source/mod.rs`) from its own start. The active machine knew that `east` was silent, but left its pledge standing.

**A fix to try.** Withdraw the pledge when the destination is overdue. That still leaves up to 6 s, for a takeover within the first 3 s.

**Test.** `bugs/cases/p3726_heir_issues_keys_for_a_dead_node.py`.
