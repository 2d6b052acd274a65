# P2432: a paused hub's long refusals could not be staged

**Known issue.** A paused hub's calls were once refused long after its takeover. That has not been seen again.

**Found by** a model testing failover.

**Promise.** DSK27. **Takes** one fault, on separate machines.

**Steps.** A hub with 2,500 calls a second and 12 or 24 peers has its active machine paused for 3 s. Expected and got: no miss after the first second.

**How often.** It showed in none of 8 pauses on real processes, with round trips of 2 to 10 ms and supplies of 1.4 and 2.5 times the demand. Nor did it in the simulator, where Tidewater at four times its load had each site paused in turn: four runs missed 6 of 1,440,000 rekeys.

**Cause.** Unknown. It was seen at `89a8fba2`, before waiting calls shared a bind. One guess is P2430's loop: the heir's chores build a queue, and the line's pressure then falls by only a third each second, so refusals outlast the queue.

**Fix.** None. The script has missed only a few rekeys, once, on a very busy host. Run the case again on separate machines, and record the reason of each refusal.

**Test.** `bugs/cases/p2432_paused_hub.py`, by timing. It is smaller than the find, so that it needs only two cores: one pause, six peers and a quarter of that load.
