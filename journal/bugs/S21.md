# S21: the Rust client fails for 40 s once its connections go silent

**Found by** a model testing the clients and connectors.

**How it showed.** A firewall forgot a client's 32 connections, and every call then timed out.

**Cause.** The pool was emptied on an error, but a try that timed out was dropped before that line.

**Fix.** It is also emptied when a try is abandoned after 0.5 s of silence, whoever abandons it.

**Test.** `crates/keybraid/tests/processes/clients/firewall.rs`, and `one_silent_connection_ends_all_that_are_kept` in `crates/client/tests/retries.rs`.
