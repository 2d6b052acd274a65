# A700: one operator's revocation is lost once his certificate has expired

**Closed.** A listed operator's revocation of applications holds after their certificate has expired, for nodes and for the survey, since the rule knows them by key. `approve` refuses a proposal that would leave one with no signer whom nodes believe.

**Found by** a model testing access.

**How it showed.** Rui's `revoke carol` exits with 0. His certificate expires before the next approved change. No directory ever learns of the revocation. When Carol's machine is replaced, she gets keys again with her old certificate, and `sync` exits with 0. The new machine also refuses `dec_keys` as `catching_up` for a healthy pair, with no end, while that pair's master goes on being given keys.

**Trigger.** `approvals = 2`, a `revoke`, the expiry of its signer's certificate before any proposal is made, and later a new machine.

**Promise broken.** CRT7, OPS2, OPS3, OPS26 and OPS27 (`sync` brings "an edition whose signer has expired"), and B1 and B7 for the healthy pair.

**Cause.** Only the nodes keep such an edition. The survey believes it only while its signer is in date (crates/operator/cluster/src/survey.rs:176). The exception for expired signers counts only editions that are *in force* at most machines, and this one is always aside. Line 189 then drops it without a word. A new machine does not believe it either (crates/site/config/src/loaded.rs:337), so its neighbours' greetings stay ahead for good (crates/site/node/src/engine/greetings.rs:78).

**The same mistake elsewhere.** By reading: a machine that was off until the expiry, a new standby and a new node lack it in the same way. So does any machine once an earlier proposal has taken the signer off the list. Without approvals, the smaller side of a race is dropped likewise if its signer expires before `pull`.

**Runs.** 3 of 3, and once by hand. The control held twice.

**Test.** `bugs/cases/a700_lone_revocation_outlives_its_signer.py`.

**Cost.** An expired key can still revoke applications until it leaves the list.
