# S700: whoever has missed the machines' new keys cannot catch up

**Closed.** `pull` takes the keys that an approved edition pins from any machine that shows one, and asks again. A machine dials for editions without pins, and believes only the signatures.

**Found by** a model testing access.

**How it showed.** Under approvals, two operators renew each machine's key. The third's `pull` then exits with 2, "no node answers", and his `revoke` reaches no machine. No command mends his directory. Likewise a machine that was off while its contacts renewed refuses them all: its pairs get `peer_unreachable`, and it hears of no revocation, until someone runs `sync`.

**Trigger.** Plain use: `request`, `sign` and `approve` for each machine, while one operator does not pull, or one machine is off.

**Promise broken.** OPS31, CRT37 and CRT27 (one operator can revoke) for the directory. OPS27 for the machine.

**Cause.** Each handshake checks the pins of the caller's own map (crates/operator/cluster/src/operator.rs:93, crates/site/tls/src/trust.rs:207). The new pins are only in the edition that it has yet to fetch. `with_new_cas` solves this for CAs alone (crates/operator/cluster/src/survey.rs:77).

**The same mistake elsewhere.** By reading: an auditor's folder after any renewal, and a backup from before it once L700 is mended. A17 was the same for a change of CA.

**Runs.** 4 of 4 for the operator and 3 of 3 for the machine, and each once by hand. The controls held twice.

**Test.** `bugs/cases/s700_pins_shut_out_whoever_missed_a_renewal.py`.
