# T10: the search takes a long pause's backlog for a storm of packets

**Found by** a model running fresh seeds of the fault search (970006620).

**How it shows.** A node is paused for 35 minutes. As it wakes, the search fails with "the nodes are caught in a storm of packets".

**Cause,** from the trace. The simulator has kept all 36,000 packets that its peers sent meanwhile, nearly all of them greetings. The node answers each with two or three, at one instant, which passes the limit of 20,000 for each of four nodes.
The run ends there, so it does not show that the network then settles.

**Fix.** The limit is unchanged. A packet to a paused node now counts as four when it is sent, and up to three answers to it are free at the instant that the node wakes.
So no more packets pass over a run than before. The seed runs on, and the network settles.

**What lost.** Letting the limit grow with the backlog, which would have loosened the check.

**Tests.** The seed is in `crates/lab/sim/tests/search.rs`, and the counting is tested in `crates/lab/sim/src/search/storms.rs`.
