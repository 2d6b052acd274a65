# S1483: `set-balancer` after `add-ca` cut off a site's applications

**Found by** a model testing release 0.4.0.

**How it showed.** Between `add-ca` and `renew`, `set-balancer` gave both machines certificates from the new CA. Applications that still had the old `ca.pem` could not connect.

**Cause.** Every command certifies with the latest CA. `apply` did the same, and `add-standby` made a standby that those applications could not fail over to.

**Fix.** All three refuse to give a site a certificate from another CA than it has, and name the `renew` that comes first (`deployment/standbys.rs`). `set-balancer` leaves such a certificate alone if it has the name already.

`replace` goes ahead, and says that the machine's applications need the new `ca.pem`. It cannot refuse, since `renew` needs every node to answer during a change of CA.

**What lost.** Certifying with the old CA: `add-ca` sets its key aside, and it may be the reason for the change.

**Test.** `crates/keybraid/tests/processes/certificates/changing_ca.rs`.
