# P3640: in a deep overload of a whole network, some flows get far less than their fair share

**Known issue.** At 1.35 to 1.7 times the bound, the worst normal flow gets 6% to 58% of its share, and the worst of bulk as little as 2%. Quiet pairs lose a few percent of their rekeys on most networks, and far more on some. Critical pairs are served.

**Found by** a model fixing [P2790](P2790.md), in the simulator, on networks of 14 nodes with three classes and keys of 128 to 2,048 bits.

**Cause,** partly traced. Nearly every link rations, and each ration swings by a factor of ten as prices move traffic between links. A flow on a long path meets the tightest ration of the moment. One with large keys also claims a whole key over its last 10 s, which at such a moment is over the ration.

**What was tried** is in [the decision](../decisions/refusing-while-there-is-key.md).

**Test.** `in_a_deep_overload_of_a_whole_network_each_flow_would_get_most_of_its_share`, in `crates/lab/sim/tests/scenarios/refusals.rs`.
