# P2797: on an overloaded grid, some flows of bulk get far less than their fair share

**Known issue.** Normal and critical traffic are not known to be affected.

**Found by** a model testing supply.

**How it showed.** On a grid of 60 nodes, 32 flows each asked for 24 kbit/s. One got none of its fair 1.8 kbit/s for 70 s, and another 16%. In release 0.4.0 the worst had 16%. Each was simulated once.

In four more runs of 100 s, with other flows, the worst had 16% and 44% on 24 nodes, and 39% and 25% on 60.

**Cause.** Not traced.

**Test.** `each_flow_of_bulk_on_an_overloaded_grid_would_get_most_of_its_fair_share`, in `crates/lab/sim/tests/scenarios/thin_supply.rs`. It asks for 80%.
