# L21: a SKIP slave was refused its master's single-path key

**Found by** a model testing the delivery of keys. With default terms, an ETSI 014 master got a key over one path, and its SKIP slave a final 401.

**Cause.** The master's node could not see which interface the slave uses.

**The first fix** had every node [store](L50.md) each application that had called by SKIP, and refuse its masters from then on. That left every key from before the first call, and gave rise to [L648](L648.md), [L673](L673.md) and [L1100](L1100.md).
Its page proved the rest to be a limit: until a slave has called, no node can tell how it will. That proof took for granted that SKIP serves a slave with default terms.

**Fix.** SKIP serves only those that are enrolled to accept or to refuse one path (`crates/site/node/src/key_service/skip_terms.rs`). So the directory says of every slave whether it can collect a marked key, and no node notes callers. [The decision](../decisions/skip-terms.md) has the upgrade from 0.4.0.

**Cost.** One flag at enrolment. An application without it gets 401 for every SKIP call, `/capabilities` included, with a message that names the flag. Its keys wait, and can be collected by ETSI 014 or once it has the flag.

**Narrowed terms.** A slave that went from `accept_single_path` to `refuse_single_path` was refused the marked keys that its master already had. Now a key keeps the terms on which it was issued: `apply` leaves the first flag in the directory beside the second, where it touches only such keys, since masters are refused new ones.
Only a revocation ends them. A key from when the slave had neither flag could never be collected by SKIP, and still can by ETSI 014.

**Tests.** `crates/keybraid/tests/processes/skip.rs`: `an_application_with_no_terms_…`, `a_master_is_refused_…`, `a_key_keeps_the_terms_…` and `a_router_that_called_0_4_…`. The callers of 0.4.0 are also in `crates/lab/sim/tests/scripted/delivery/blind.rs`.
