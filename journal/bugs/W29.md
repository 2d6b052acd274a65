# W29: a machine with no role answered `status` with 0 keys

**Found by** a model testing the clients. A client with both URLs never asked the machine that served.

**Cause.** `status` could not be refused.

**Fix.** Such a machine answers `catching_up`.

**Test.** `a_machine_with_no_role_gives_no_final_answer` in `crates/keybraid/tests/processes/editions.rs`.
