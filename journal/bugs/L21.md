# L21: a SKIP slave was refused its master's single-path key

**Known issue.** A single-path key that is issued before its SKIP slave's first call is refused to that slave, unless it was enrolled to accept or refuse one path.

It is a limit, which the [threat model](../../docs/threat-model.md#delivery) states. Its proof has been [checked](../reviews/impossibility-proofs.md).

**Found by** a model testing the delivery of keys. With default terms, an ETSI 014 master got a key over one path, and its SKIP slave a final 401.

**Cause.** The master's node cannot see which interface the slave uses.

**Fix.** Every node [stores](L50.md) each application that has asked for SKIP's capabilities or for a key. Its masters are then refused, unless it is enrolled to accept one path. Requiring that of every SKIP slave would have stopped those that work today. A key that is refused is no longer entered as delivered, which was a slip of W15.

**Cost.** This is a fix in part. A single-path key that is issued before the slave's first SKIP call at its node is still refused to it, and can be collected only by ETSI 014 or after `accept_single_path`. An application that leaves SKIP stays listed.

**Why the rest has no fix.** Take two networks with one path, default terms and a slave that has never called. In one it will call by ETSI 014, and in the other by SKIP. Until then every node sees the same in both, so the master gets the same answer.

| If | Then |
|---|---|
| The master is refused | The ETSI 014 slave never learns an ID, so never calls, and its pair is refused for good although a path has key |
| The SKIP slave gets the key | It has weaker key with no mark. The relay has seen those bits, so a second path later does not mend that. |
| The SKIP slave is refused | This bug |

Only the operator can tell the two apart, and `--refuse-single-path` or `--accept-single-path` says it. Requiring one for SKIP would refuse the same call in the same way, and every SKIP slave that works today as well.

**Test.** `crates/lab/sim/tests/scripted/delivery/blind.rs`. What is left is shown by `a_marked_key_from_before_its_first_call_is_refused_to_a_slave_that_cannot_see_the_mark` in `resending.rs` beside it.
