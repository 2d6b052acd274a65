# S702: operators cannot renew their certificates under approvals, and are locked out when those expire

**Closed.** `install-cert` leaves a key that is already in place alone, saves the operator's own certificate at once, and proposes only its record. It also records a colleague's. While the rule stays the same, a record that has merely expired still counts, since the signatures show who has renewed. `set-balancer` proposes only the name, and each machine then asks for its own certificate.

**Found by** a model testing access.

**How it showed.** `install-cert` of an operator's renewed certificate exits with 2, and advises `install-cert`. If each copies the new file into place instead, all seems well until the first certificates expire. Then every change and `sync` exits with 2, "fewer than 2 of the `operators` would have a good certificate", although all three have one.

**Trigger.** Plain use: `approvals = 2` with a CA that keeps its key, as `docs/approvals.md` advises, and a routine renewal on the same keys.

**Promise broken.** CRT26 and `docs/certificates.md` ("An operator runs `install-cert` ... in their own directory"), CRT13 and OPS3. By the same cause CRT37 and CRT20, with such a CA.

**Cause.** `install` stages the operator's key file even when it is the directory's own already (crates/operator/cluster/src/deployment/requests.rs:240), and `pin_keys` refuses any staged key (crates/operator/cluster/src/deployment/approvals.rs:96). Only that command and `sign` put a certificate in `inventory.operators`, and `check_enough_operators` counts only those (approvals.rs:153).

**The same mistake elsewhere.** Seen by hand: after `add-ca` under approvals no operator could move to the new CA, and `drop-old-cas` was refused. `set-balancer` is refused too, since it would make the machines' keys. By reading: with an outside CA no new operator can be put on record, and a link simulator cannot be renewed at all.

**Runs.** 4 of 4, and the refusal twice by hand. The control held twice.

**Test.** `bugs/cases/s702_operator_cannot_renew_under_approvals.py`.
