# P2797: on an overloaded grid, some flows of bulk get far less than their fair share

**Known issue.** It is mended in part. With keys of 8,192 bits, the worst flow of either class gets about half of its share.

**Found by** a model testing supply.

**How it showed.** On a grid of 60 nodes, 32 flows each asked for 24 kbit/s. One got none of its fair 1.8 kbit/s for 70 s, and another 16%. In release 0.4.0 the worst had 16%. Each was simulated once.

In four more runs of 100 s, with other flows, the worst had 16% and 44% on 24 nodes, and 39% and 25% on 60.

**Cause.** It is the size of the keys, and not the class: the same flows made normal got as little. A link sets its ration by the key that it has left. With shipments of 1 kB it always had a useless remainder, so it never rationed. Flows on short paths then took whatever came, and one on a long path seldom found 1 kB on all its links at once.

**Fix, in part.** A link leaves out of that count the usual size of the shipments that refused stocks wait for. On three grids the worst flow went from 16%, 34% and 39% to between 38% and 64%, by the seed. About 2% fewer keys are served, since long paths get more.

**What is left.** A key is a tenth of what a flow gets in the 10 s that its claim remembers, and the rations of a cut's links swing apart. Shipping large keys in parts of 256 bytes reached only 38% to 68%. Sharing by bulk's explicit ration reached 21% to 49%.

**Test.** `each_flow_of_bulk_on_an_overloaded_grid_would_get_most_of_its_fair_share`, in `crates/lab/sim/tests/scenarios/thin_supply.rs`. It needs 35%, which fails without the fix, and its demand for 80% is expected to fail.
