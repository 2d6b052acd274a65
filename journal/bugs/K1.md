# K1: witnesses that had been left vouched for a backup

**Found by** a model testing stale processes and old disks.

**How it showed.** Two sites were stopped and backed up, and new arbiters gave them other witnesses. They spent reserves, and went back to their backups. Keys were issued twice, with no alarm.

**Cause.** A node took its witnesses from its settings, and never told the old ones. Those kept its last stamp first-hand. Serial ceilings had the same hole, in a restart and in a move's inquiry.

**Fix.** The list in force is stored with the stamp, and each witness keeps it. A new list first learns the notes, then counts together with the old one, and stands alone once a quorum of that has noted its successor. A run that hears of a later roster
knows its disk for old, and goes on to that list for its lease. A list that is left on an operator's word, unclosed, costs the reserves that the node leads. A format 4 disk takes the list of its settings.
An inquiry and the check for a second copy count the list in force.

A disk from the middle of a change needs both lists to vouch for it. The new one alone would not know of a sibling history under the old.

**Cost.** A change takes three commits. Witnesses that are down for good must be named to `replace-witnesses`: an edit of `node.toml` no longer leaves them. The voters' list is still stored and closed apart from this one, by the same rule, since both machines must agree on it.

**Test.** `scripted/lists.rs`, and the search's seeds for witnesses, which catch the planted `LeaveWitnessesUntold`.
