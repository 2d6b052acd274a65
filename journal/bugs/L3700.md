# L3700: a standby that was away for longer than a full trail lasts misses its entries, and the site counts as covered

The standby does not fetch them later, so export the active machine's trail.

**Found by** a model testing the system's limits, on 1be23e1e. Release 0.5.0 has it too.

**Promise.** DSK28, that a covered node can lose either machine and keep its audit trail. Also TRL16, that the oldest entries go first.

**Takes** one outage of a standby that outlasts the trail. By the manual's 30 bytes an entry, 1,000 MB last under an hour at a hub with 10,000 rekeys a second. The script scales the trail down to 1 MB.

**Steps.** Serve 6,400 keys at west. Stop its standby, and serve 96,000 more, so that west drops the first. Start the standby, and wait until west is covered.

**Expected** the standby has the latest entries. **Got** it lacked 7,368 of the latest 20,000, and 14,672 on 0.5.0. In a run with 2 MB, it still lacked the latest 37,000 over a minute later.

West had also stored its whole trail again. In three runs it lost 416 to 3,600 entries from the middle of its trail, and kept older ones.

**Control.** The same with the default of 1,000 MB.

**Cause** (read; entry numbers observed). Each machine compares from a minute before the outage. `Refill::take` (`node/src/refill.rs`) has no bound for a full trail, which [L3553](L3553.md) gave only to `Recopy`. So west takes back from the standby the old entries that it had dropped. To drop them again, `Head::trim` stores every later entry again at the chain's end, under a new number.
Meanwhile the standby reads west's trail by number, and stops at the `end` that its first page gave. Entries that move past that are never read. It then writes `Whole`, so no later comparison reaches back to them.

**Fix.** A full trail takes nothing from its partner that is older than its own oldest block, which is looked for at 16 places. And a last pass reads on from the first page's `end`, for entries from before the comparison began, in case the partner has stored them again.

**Cost.** One more question in each comparison, which passes over the blocks that came meanwhile by their dates.

**Test.** `bugs/cases/l3700_full_trail_leaves_a_standby_without_entries.py`, which failed without the fix.
