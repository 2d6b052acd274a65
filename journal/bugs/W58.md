# W58: `close` left read keys collectable after a switch of machines

**Found by** a model testing the clients and connectors.

**How it showed.** A slave collected 16 keys at one machine, a later call went to the other, and after `close` another caller got 15 of them, marked.

**Cause.** `close` asked only the machine that calls preferred, and the evidence was owed to the other.

**Fix.** It uses every open connection, and dials none.

**Test.** `closing_reaches_a_machine_that_calls_have_since_left` in `crates/client/tests/retries.rs`.
