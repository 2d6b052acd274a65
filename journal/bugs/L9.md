# L9: an old disk won the vote

**Found by** a model testing stale processes and old disks. A model testing the core saw the same with an empty disk, once, in a storm.

**How it showed.** A site lost power, and one machine came back first, from a snapshot. It won the vote and overwrote its partner, whose disk alone held a key for two of the site's applications.
A machine that had been alone won with any disk, even an empty one.

**Cause.** Voters knew nothing of disks.

**Fix.** Two rules, both at the voter.

- Each motion says which commit the node has acted on. A voter keeps the furthest, and refuses a claim from a disk that is behind it. This stops a lone machine with an old or empty disk.
- That news can be 3 s old. So a process that has not been in step since it started gets only grants that it holds already, which shows that its partner is behind.

The first rule also replaces the one that had a voter compare a claimant's incarnation with its partner's (S14).

**What no rule can cover.** A lone machine can restart with a copy of its disk from after its voters last heard from it. If its partner caught up since, and is down too, that one's later disk is overwritten.
The machine and its voters then have exactly the inputs of a lone machine that crashed when the copy was taken, which must come back by itself. Making the partner wait for the voters before it catches up would only leave the same keys on no disk.

So the partner's disk must not count as a copy until a view names it. It did from the moment that it caught up, and a site that reached its recorder but no quorum then gave out keys within it unwrapped.
Those now need their keepers until that view is chosen, at the cost of a refusal if there are none. Cover returns only once a majority has taken the lone machine's grants back, and from then on no copy of its disk wins.

**Cost.** After a site's power cut one machine waits for the other, or for `take-over`. So does a lone machine that has lost its disk.

**Test.** In `one_voice`: `a_machine_with_an_old_or_empty_disk_does_not_win_and_overwrite_its_partners_later_one`, and `a_lone_machines_latest_copy_does_not_win_once_the_site_has_cover` and the test after it for that limit. Also the search's seeds for roles, which catch the planted `ClaimWithAnyDisk`.
