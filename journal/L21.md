# L21: a SKIP slave was refused its master's single-path key

**Found by** a model testing the delivery of keys. With default terms, an ETSI 014 master got a key over one path, and its SKIP slave a final 401.

**Cause.** The master's node cannot see which interface the slave uses.

**Fix.** The slave's node remembers each application that asks for SKIP's capabilities or collects by SKIP, and tells every source. Its masters are then refused, unless it is enrolled to accept one path. Requiring that of every SKIP slave would have stopped those that work today. A key that is refused is no longer entered as delivered, which was a slip of W15.

**Cost.** This is a fix in part. A single-path key that is issued before the slave's first SKIP call at its node is still refused to it, and can be collected only by ETSI 014 or after `accept_single_path`. Nothing can tell the master's node sooner. An application that leaves SKIP stays listed.

**Test.** `crates/lab/sim/tests/scripted/delivery/blind.rs`. What is left is shown by `no_key_is_issued_that_is_too_weak_for_a_slave_that_cannot_see_the_mark` in `resending.rs` beside it, which is expected to fail.
