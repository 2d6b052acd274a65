# W4: a key that was read came back

**Found by** a model testing the delivery of keys. After a hand-over, the slave's next request no longer finished the key. After a restart, a key that was read under a token went to any call, which is the node's part in K8.

**Cause.** Evidence applied only in the run that wrote the reply, was dropped during a change of role, and was never stored.

**Fix.** Evidence names its token and applies in any state. The tokens are stored with the key, reported to the other node, and sent with a restored or forwarded key. A machine keeps each report until a node has served for 2 s with it, and gives it again to each new run or session.

**Cost.** A crash within 0.6 s of the reading can still give a marked repeat. The master's node writes one more record for each key that is read under a token.

**Test.** `evidence_counts_before_during_and_after_a_hand_over`, `only_its_token_gets_a_key_after_a_restart_with_any_disk` in `crates/lab/sim/tests/scripted/delivery/evidence.rs`.
