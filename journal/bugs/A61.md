# A61: an edition from release 0.2.0 holds up no start

**Closed.** A starting machine whose own edition has no head takes its contacts' word for a later one (`spread/hearsay.rs`). No timer ends that wait. The edition does, or the contact's next word, or any edition with a head. A head signed by the first command would have left open each start before that command.

**Limits.** Until the first change after an upgrade, a contact that lies, or dies as the only holder, keeps a starting machine shut. The word is kept only in memory, and goes two steps from the holder.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md). It came from [A45](A45.md)'s fix.

**How it showed.** Release 0.2.0 set a network up, and revoked `bob` while his node was down. After the upgrade that node started on lines of 0.5 Mbit/s, and gave him 237 keys in 12 s. Running `sync` first changed nothing. Release 0.2.0 itself gave him none.

**Cause.** Only a head shuts the gate. That release signed none, and nothing signs one for its last edition.

**Test.** `bugs/cases/a61_edition_with_no_head.py`.
