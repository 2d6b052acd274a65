# W3: a machine with no role gave final answers

**Found by** a model testing the clients. A replaced machine, started from its old disk, gave 400 and 401 for calls that its partner would serve.

**Cause.** It hears of no change, and answered from its directory before the engine could refuse the call.

**Fix.** A machine with no role answers `catching_up` in place of any such answer. See [W1](W1.md).

**Test.** `a_machine_with_no_role_gives_no_final_answer` in `crates/keybraid/tests/processes/editions.rs`.
