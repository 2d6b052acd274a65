# S29: the Rust client sticks to an overloaded machine

**Found by** a model testing the clients and connectors.

**How it showed.** With one machine short of CPU, a client got one key in 10 s while the other machine served everything.

**Cause.** `overloaded` was put to the other machine once in 10 s, and the client went back even when that one served.

**Fix.** A machine that serves a call which the usual one refused becomes the usual one.

**Test.** `a_caller_leaves_an_overloaded_machine_for_one_that_serves` in `crates/site/etsi/tests/site.rs`.
