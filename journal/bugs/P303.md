# P303: slow pairs between cities are refused well below the bound

**Known issue.** Thousands of slow pairs between cities are refused well below the trunks' bound, above all when they start together on links that hold only 30 s of key.

**Found by** simulating the continent. [The journal](../measurements/figures-before-0.3.0.md#a-continent) has the figures.

**Cause.** A stock with few pairs ships one key at a time, which costs 4 bytes of check value for 32, and a byte on a longer second lane. A new stock also costs 20 bytes for its secret, and its first lot usually holds a second key.
At 500 nodes, the hub's trunks carried 111 kB in 40 s for 56 kB of calls: 18 of idle key, 17 of secrets, 12 of other cities' traffic, and 8 of check values and second lanes.
At 5,000 they carried about 3.7 times the calls' key in 15 s, which has not been broken down.

**Fixed in part.** [Lots now follow the lasting rate](../decisions/slow-pairs.md), and two cities that start with 120 s of key refuse nothing at 95% over 90 minutes. A colder start still does.

**Fix to try.** Let the stocks between two cities share a shipment.

**Test.** `a_slow_pair_would_get_95_percent_of_the_link_key_that_it_costs` in `crates/lab/sim/tests/scripted/areas.rs`.
