# S1220: a far pair's refused calls burn all the key of the last path

**Known issue.** While only one path is left, a pair that refuses single-path keys, and whose nodes are over 3 ms apart, gets no key but burns that path's link key as fast as it comes. Pairs of lower classes on those links can get none. A SKIP slave's pairs refuse such keys by default.

**Found by** a model testing the fixes to stops and refusals.

**Promise.** One failure must not drain neighbouring pools (B18), and calls are served whenever supply exceeds demand (B7).

**How it showed.** A critical pair with `refuse_single_path` asked for five keys a second, over a round trip of 20 ms. One of its two relays was killed, so it was rightly refused. In the next 25 s the other path's first link sent 17 kB, which was its reserve and all its inflow. A normal pair that needs a fifteenth of that link had all of its 25 calls refused as `shortage`. With the slave near, the link sent 0.9 kB and that pair lost nothing. A normal pair drains the link too, although its own class then keeps its share. When the relay came back, the 71 kB that such a pair had gathered were discarded.

**Cause.** The fix of [S88](S88.md), so release 0.3.0 does not have it. `bind_ahead` (`crates/site/core/src/stock/source/binding.rs`) now cuts single-path keys for any far stock, and `provide_ahead` has it bind every lot. Before, the lots stayed, and counted as key on its way. Now each refused call finds no lot and no key that it can take, and orders another shipment.

**Fix to try.** Bind single-path keys ahead only up to what the regulars that accept them want. That should mend [P1222](P1222.md) too.

**Test.** `bugs/cases/s1220_refused_far_pair_burns_link_key.py`.
