# P14. A hung link simulator held up every change

- **Found by** a model testing the operator's tools.
- **How it showed.** A moved master went 10 s without keys, and `revoke` waited as long.
- **Cause.** Nodes were told only after each simulator had answered or timed out.
- **Fix.** Simulators get a lead of 100 ms, and nodes are then told beside them.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `a_revocation_does_not_wait_for_a_hung_link_simulator`.
