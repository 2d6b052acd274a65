# P6: `shortage` with ample supply, just after a fault

**Found by** models testing applications' calls and heavy load.

| It showed after | Cause | Fix | Refusals, before and after |
|---|---|---|---|
| Dry links were healed | Floors follow the level, so an emptied link refused until it had refilled. It also drew every 400 ms, and its news waited for 500. | A **recovering** link sets no ration, keeps next to no band, draws every 100 ms and is asked however low it last was | Until 1.0 s, and until its first key at 0.2 to 0.3 s |
| An empty disk | The newest 16 kB of keys that the slave had read under a token were sent again as normal traffic with a rate of 0, below every live floor | Keys that are known to be read go only as bulk | Until 3.4 s, and none or until 0.7 s |
| Every node was down for 2 s | Stored key is rightly frozen, so this is a start on empty links. Each stock took a lot of five keys, and none would go around a link that was dry for a moment. | A young stock takes only what is asked over a thin path, and detours are [on credit](P16.md) | 144 missed, and none |
| Every node was down for 0.2 s | The same, with no backlog in the devices | The same | 475 missed, and 200 to 330 |

The restarts are of Tidewater in the simulator, at 4 s of 16 after a head start of 10. What is left after an empty disk is the last 1.4 s of keys, which may not have been collected and must go first.

**The last of it.** After 0.2 s, every stock needs a first key and a secret from links that hold nothing. Prices added 2 s to each link's spare key, so all looked alike, traffic crowded the short paths, and detours kept the pools thin for ten seconds.
A node that has just started now adds 0.15 s. With [lots that follow the links' levels](../decisions/lots-and-bulk.md), Tidewater's 631 misses became none.

That held on the script's seed, but other seeds still missed thousands until [P4080](P4080.md) was fixed.

**What each part gains** in that case: young stocks alone left 194 missed of 1,145 refused, and credit alone 819 of 1,457. No floors at all left 247 of 1,150, and free detours 968.
The best setting missed 43, with credit around rationed links too, but that costs overloads dearly ([P16](P16.md)).

**Cost.** A link that comes back into a true overload rations a second later. For 10 s on thin paths, a stock ships key by key, which takes more CPU and 3% more key.

**Test.** `scripted/supply/recovery.rs`, `links_that_hold_two_seconds_of_key_refuse_next_to_nothing` in `scenarios/thin_supply.rs`, and `bugs/cases/p6_shortage_with_ample_supply.py`.
