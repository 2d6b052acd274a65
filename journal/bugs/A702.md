# A702: an auditor's certificate works although nobody has approved it

**Closed.** The rule pins auditors' keys too.

**Found by** a model testing access.

**How it showed.** Under approvals, one operator's `sign --role auditor` exits with 1 and says "Nothing is in force until another operator runs: ... approve". The certificate that it has written reads status and the audit trail at once. It goes on doing so if the proposal is turned down, and no edition has its key.

**Trigger.** Plain use, after an approved `add-auditor`.

**Promise broken.** CRT27 and CRT31, and the row for `add-auditor` in `docs/approvals.md#make-a-change`. "What one person can still do" does not list it.

**Cause.** The rule pins no auditors (crates/site/config/src/approvals.rs:41), and the certificate is written before any approval (crates/keybraid/src/commands/admin/publish.rs:88).

**The same mistake elsewhere.** By reading: whoever has the CA's key can make an auditor of any name, with no `add-auditor`.

**Runs.** 4 of 4, and once by hand. The control held twice.

**Test.** `bugs/cases/a702_auditor_needs_no_approval.py`.

**Cost.** A network that had the rule under 0.3.0 gets those pins with its next approved change.
