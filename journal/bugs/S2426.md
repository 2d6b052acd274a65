# S2426: after a blackout, a node can refuse connections for over 2 s

**Found by** [the audit at full load](../reviews/last-check-scripts-0.5.0.md#the-audit), after two blackouts 2 s apart. Six of 60 nodes refused 139 calls, for 2.0 to 2.2 s.

**Cause,** by reading. A node keeps its port shut until its contacts have said which editions they have. Contacts that are starting too extend that to `SHARED_START_LIMIT` (`crates/site/config/src/spread/gate.rs`), which is the whole 2 s. Starting the process adds the rest.

**Fix.** The port opens 1.5 s after the start at the latest, and applications get `catching_up` until the gate opens. It does not open at once, since a closed port sends a client to the other machine with no handshake.

**Cost.** For up to 0.5 s more, operators are admitted by the editions that the machine had, as they are while it waits for one.

**Test.** `the_last_machines_of_a_blackout_do_not_keep_the_first_ones_port_shut_for_two_seconds`, in `crates/site/config/src/spread/gate.rs`, fails without it. The audit was not run again for this.
