# A953: the upgrade swaps a renewed CA's name constraints for its earlier ones

**Found by** a model testing upgrades.

**Promise broken.** A CA with name constraints certifies only SAE IDs within them (`docs/certificates.md`). The changelog says that a renewed CA's constraints bind.

**How it showed.** On the real programs, 0.3.0's `trust-ca` takes one file with a member's renewed CA, constrained to `a.example`, and then its earlier, free certificate. That CA's certificate for `desk.b.example` gets 401. After the upgrade it collects that desk's keys. `status` is clean, and `admin certs` lists only the renewed CA. That showed 3 times of 3. If the renewal widened the constraints, the upgrade shuts out applications that 0.3.0 served. With the oldest first, or with the same file given to the new release, the renewed constraints bind.

**Cause.** The fix of [A703](A703.md). Release 0.3.0 stored certificates in the file's order, and obeyed the first for a key. `Trust::terms_of` obeys the last (`crates/site/tls/src/trust.rs`), and `check_id` applies its constraints in place of the line's own (`validate.rs`). Only the new `updated_by` sorts a file by date.

**Fix.** A stored file with several certificates for one key now says that the last binds. Without that line, the one with the latest start date does, and of two as old, one with name constraints.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/a953_upgrade_swaps_a_cas_constraints.py`, which showed the bug before the fix.
