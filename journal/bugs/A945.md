# A945: `revoke-cert` on a holder's chain lifts its CA's name constraints

**Found by** a model testing the clients and connectors.

**Promise.** A CA with [name constraints](../../docs/certificates.md#applications-with-their-own-ca) certifies only SAE IDs within them, so one member's CA cannot collect another's keys.

**How it showed.** `trust-ca` took a member's issuing CA, with its root as constrained to `a.example`. A certificate from it for `desk.b.example` was refused. Then `revoke-cert` took a desk's leaked chain, which ended in the root's earlier certificate.
After that, such a certificate collected the key of `desk.b.example`, in 3 of 3 runs. With the constrained root in that chain it was refused, in 2 of 2, and so it was by release 0.3.0. Such a file comes from the member, who can also sign its root anew.

**Cause.** `revoke_key_of` (`crates/operator/cluster/src/deployment/certificates.rs`) adds the file's CAs to those above the trusted ones, by `Trust::completed_by`, which puts them last.
Since [A703](A703.md)'s fix, `Trust::terms_of` holds a key to its last certificate alone.

**The same mistake elsewhere.** Read, not run: `drop_old_authorities` and `Trust::widened_by` also change the order of a key's certificates.

**Fix.** `completed_by` adds no certificate for a key that is known.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/a945_revocation_lifts_constraints.py`, which showed the bug before the fix.
