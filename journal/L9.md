# L9: an old disk won the vote

**Found by** a model testing stale processes and old disks. A model testing the core saw the same with an empty disk, once, in a storm.

**How it showed.** A site lost power, and one machine came back first, from a snapshot. It won the vote and overwrote its partner, whose disk alone held a key for two of the site's applications.
A machine that had been alone won with any disk, even an empty one.

**Cause.** Voters knew nothing of disks.

**Fix.** Two rules, both at the voter.

- Each motion says which commit the node has acted on. A voter keeps the furthest, and refuses a claim from a disk that is behind it. This stops a lone machine with an old or empty disk.
- That news can be 3 s old. So a process that has not been in step since it started gets only grants that it holds already, which shows that its partner is behind.

The first rule also replaces the one that had a voter compare a claimant's incarnation with its partner's (S14).

**What is left.** A lone machine can restart with a copy of its disk from the last second, which no voter can tell from the current one. Its partner's disk is older still, unless it caught up within that second and is down too.

**Cost.** After a site's power cut one machine waits for the other, or for `take-over`. So does a lone machine that has lost its disk.

**Test.** `one_voice::a_machine_with_an_old_or_empty_disk_does_not_win_and_overwrite_its_partners_later_one`, and the search's seeds for roles, which catch the planted `ClaimWithAnyDisk`.
