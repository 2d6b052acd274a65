# S2426: after a blackout, a node can refuse connections for over 2 s

**Known issue.** The audit allows 2 s from the last start, and failed on this once.

**Found by** [the audit at full load](../reviews/last-check-scripts-0.5.0.md#the-audit), after two blackouts 2 s apart. Six of 60 nodes refused 139 calls, for 2.0 to 2.2 s.

**Cause,** by reading. A node keeps its port shut until its contacts have said which editions they have. Contacts that are starting too extend that to `SHARED_START_LIMIT` (`crates/site/config/src/spread/gate.rs`), which is the whole 2 s. Starting the process adds the rest.

**A fix to try.** Open the port at once, and answer `catching_up` until the gate opens.

**Test.** `the_last_machines_of_a_blackout_would_not_keep_the_first_ones_port_shut_for_two_seconds`, in `crates/site/config/src/spread/gate.rs`.
