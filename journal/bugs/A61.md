# A61: an edition from release 0.2.0 holds up no start

**Closed.** A starting machine takes its contacts' word for an edition with no head for as long as one can exist that it lacks (`spread/hearsay.rs`).

- The directory's format is now 2, which release 0.2.0's command refuses to open or pull. So it can change only machines that have yet to get such a map.
- The map says `is_upgrading` from when the format is raised until a command has seen every machine hold that map, and no rival. A new network never says it.
- No timer ends the wait. The edition does, or the contact's next word. A head signed by the first command would have left open each start before that command.

**Limits.** During the upgrade, a contact that lies, or dies as the only holder, keeps a starting machine shut. The word is kept only in memory, and goes two steps from the holder.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md). It came from [A45](A45.md)'s fix.

**How it showed.** Release 0.2.0 set a network up, and revoked `bob` while his node was down. After the upgrade that node started on lines of 0.5 Mbit/s, and gave him 237 keys in 12 s. The first fix took words only while the machine's own edition had no head, which left out the old command signing after the new.

**Cause.** Only a head shuts the gate, and that release signed none.

**What lost.** Taking words for ever lets any contact stop a start. Raising the format alone leaves the old command the machines that missed the first change.

**Tests.** `bugs/cases/a61_edition_with_no_head.py`, and `an_upgrade_lasts_until_every_machine_has_…`. Release 0.2.0's own binary exited with 2 on a directory of format 2.
