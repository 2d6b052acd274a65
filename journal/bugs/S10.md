# S10: the stunnel recipe does not start again after a kill

**Found by** a model testing the clients and connectors.

**How it showed.** A second start failed with "address already in use".

**Cause.** The recipe's two halves met at a socket file, which a killed run leaves behind.

**Fix.** The first half starts the second for each connection. A loopback port would have given every local user the router's keys.

**Cost.** A process for each connection. A renewed certificate no longer needs a restart.

**Test.** `a_router_with_a_pre_shared_key_gets_matching_keys` in `crates/keybraid/tests/processes/skip.rs`.
