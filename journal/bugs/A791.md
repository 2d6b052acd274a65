# A791: a CA that is constrained only by IP address or directory name could certify any application

**Found by** a model reading the journal against the code.

**Cause.** An SAE ID is plain text, and a bare word such as `alice` fits under any subject. Take two CAs, each permitted one desk's subjects. Nothing on record told `CN=alice` from her own desk's CA from the same name from the other's, so no rule could refuse one without a new setting.

**Fix.** Unless it may certify operators, a CA that is permitted only IP addresses certifies no ID. One that is permitted only subjects certifies just the bare words that `trust-ca --id` has listed for it, and `trust-ca` refuses it with none. The list is a comment in `ca.pem` (`crates/site/tls/src/ids.rs`), so approvers see it. A list that leaves out a current caller needs `--yes`.

Such a CA that release 0.4.0 trusted works as before until `finalise`, which refuses until it has its list. `admin certs` warns of it, and `--check` refuses it in files that nobody has signed.

**What lost.** Keeping each application to the first CA that calls for it would let an impostor shut it out, and would refuse its own change of CA.

**Cost.** One option. Like `restrict`, a shorter list that loses a race between operators must be given again.

**Tests.** `crates/keybraid/tests/processes/certificates/desks.rs`, and both `a_ca_that_is_permitted_only_…` in `access.rs` beside it.
