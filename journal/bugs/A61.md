# A61: an edition from release 0.2.0 holds up no start

**Known issue.** If release 0.2.0's command signs a revocation after a later release has signed a change, a node that missed it serves that application while the edition arrives. Upgrade every operator's command together.

**Fixed for an upgrade.** A starting machine whose own edition has no head takes its contacts' word for a later one (`spread/hearsay.rs`). No timer ends that wait. The edition does, or the contact's next word, or any edition with a head. A head signed by the first command would have left open each start before that command. On a network that release 0.2.0 itself set up and changed, the revoked application got `catching_up` 205 times, then 401, and no key.

**Limits.** Until the first change after an upgrade, a contact that lies, or dies as the only holder, keeps a starting machine shut. The word is kept only in memory, and goes two steps from the holder.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md). It came from [A45](A45.md)'s fix.

**How it showed.** Release 0.2.0 set a network up, and revoked `bob` while his node was down. After the upgrade that node started on lines of 0.5 Mbit/s, and gave him 237 keys in 12 s. Running `sync` first changed nothing. Release 0.2.0 itself gave him none.

**Cause.** Only a head shuts the gate. That release signed none, and nothing signs one for its last edition.

**What stays open.** A machine whose own edition has a head takes nobody's word, or any contact could stop its start.

**Test.** `bugs/cases/a61_edition_with_no_head.py`. As first written it left the starting node its own head, which no node has just after an upgrade. That case is kept as `the_old_release_signs_after_the_new`, and still fails.
