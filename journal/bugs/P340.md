# P340: refusals outlasted a repair by 6 s

**Found by** `a_local_shortage_is_shared_fairly_and_ends_with_its_repair`, after a change of timing. Other seeds showed it too.

**Cause.** The links that had rationed were about five times poorer by their price's memory than the repaired ones. So all traffic went to those, which were empty, and the way back was too dear for a detour.
The old links carried nothing for 4 s, until their rising levels had steered their rations away. They also went on saving, since refusals over load is a ratio of two totals that fade together.
Each then became the cheapest, and was drawn down to its savings in half a second.

**Fix.** A link that trickles, has plenty and carries under 30% of its inflow drops its ration and the memory of it, and stops saving.

| Seconds of refusals after the repair | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Release 0.2.0 | | 2.8 | 2.7 | 3.3 |
| `86234301` | 5.9 | 5.0 | 3.6 | 5.3 |
| With the fix | 4.6 | 3.6 | 3.1 | 4.5 |

**What failed.** Unlimited credit for detours left 5.6 s. Giving all savings back at once took 2.1 s, but the rule also fires now and then within a shortage, and that cost 208 misses.
Counting 2.5 s as plenty, and half of the inflow as idle, took the worst pair from 86% of its share to 69%. Rationed lots sized for 120 s took 2.3 to 3.9 s, but left one worst pair at 80%.

**What is left.** Seeds 2 to 4 have 1,472, 1,188 and 586 misses, against 1,286, 419 and 203 in release 0.2.0. None comes over 5 s after the repair. They are probably early refusals, since the run ends with savings unspent.

**Test.** The one above, in `scenarios/scarcity.rs`.
