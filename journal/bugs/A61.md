# A61: an edition from release 0.2.0 holds up no start

**Known issue.** A node that missed a revocation made by release 0.2.0 serves that application while the edition arrives. Make any change after the upgrade, before you start that node.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md). It came from [A45](A45.md)'s fix.

**How it shows.** Release 0.2.0 set a network up, and revoked `bob` while his node was down. After the upgrade that node started on lines of 0.5 Mbit/s, and gave him 237 keys in 12 s. Running `sync` first changed nothing. Release 0.2.0 itself gave him none.

**Cause.** Only a head shuts the gate. That release signed none, and nothing signs one for its last edition.

**Fix to try.** The first command after an upgrade signs a head.

**Test.** `bugs/cases/a61_edition_with_no_head.py`.
