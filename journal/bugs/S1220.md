# S1220: a far pair's refused calls burn all the key of the last path

**Found by** a model testing the fixes to stops and refusals.

**Promise.** One failure must not drain neighbouring pools (B18), and calls are served whenever supply exceeds demand (B7).

**How it showed.** A critical pair with `refuse_single_path` asked for five keys a second, over a round trip of 20 ms. One of its two relays was killed, so it was rightly refused. In the next 25 s the other path's first link sent 17 kB, which was its reserve and all its inflow. A normal pair that needs a fifteenth of that link had all of its 25 calls refused as `shortage`. With the slave near, the link sent 0.9 kB and that pair lost nothing. A normal pair drains the link too, although its own class then keeps its share. When the relay came back, the 71 kB that such a pair had gathered were discarded.

**Cause.** The fix of [S88](S88.md), so release 0.3.0 does not have it. `bind_ahead` (`crates/site/core/src/stock/source/binding.rs`) now cuts single-path keys for any far stock, and `provide_ahead` has it bind every lot. Before, the lots stayed, and counted as key on its way. Now each refused call finds no lot and no key that it can take, and orders another shipment.

**Fix.** A far stock notes which regulars refuse single-path keys, and binds those ahead only up to what the others want. The tester's script then held: the link sent 1.2 kB, and the other pair had all 25 keys.

**Cost.** While such a stock holds single-path keys, it counts them at each turn. Not timed alone.

**Test.** `calls_that_are_refused_for_want_of_a_second_path_…` in `crates/lab/sim/tests/scripted/distance.rs`. A thousand refusals cost 1.5 MB before, and now nothing.
