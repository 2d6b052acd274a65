# K12: a standby that was behind became active, and its key was thawed

**Found by** a model testing the operator's tools.

**How it showed.** Every standby was off while its partner spent key. The partners were lost and replaced, and each standby outranked the empty disk. Its witnesses were just as far behind, so the key was only frozen.
No disk had been restored, so the operator thawed it, and pad was used twice. `take-over --all` and removing a standby did the same.

**Cause.** A thaw rules out restored disks. Nothing ruled out a disk that its partner had gone on from.

**Fix.** A machine that becomes active with neither a vote nor a partner's disk of the same incarnation marks the node's own note. A marked disk that no first-hand majority vouches for loses the reserves that it leads.
The mark is written before the partner is sent its copy, since two equal disks would look current after another restart. The position says whether the node had two machines, so that one whose standby left long ago is not marked.
Store format 4 says only whether it ever had two. At first that counted as no, so a standby that was removed before the first commit after the upgrade left no mark. It now counts as yes.

`rolled-back` is not raised, and acknowledged keys are not held back: nothing shows that the disk is old, and loaded keys are marked as possible repeats anyway.

**Cost.** Reserves that were current are discarded too, if the witnesses have restarted: after `take-over`, and after a blackout that finds one machine off since before the last change of role. So are those of a node whose standby left before the upgrade from format 4, once. Two stored fields, of a byte or two.

**Test.** `scripted/behind.rs`.
