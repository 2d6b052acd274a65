# T10: the search takes a long pause's backlog for a storm of packets

**Known issue.** It also reports a storm of packets when a node wakes from a pause of half an hour, and answers all that waited.

**Found by** a model running fresh seeds of the fault search (970006620). It is **open**.

**How it shows.** A node is paused for 35 minutes. As it wakes, the search fails with "the nodes are caught in a storm of packets".

**Cause,** from the trace. The simulator has kept all 36,000 packets that its peers sent meanwhile, nearly all of them greetings. The node answers each with two or three, at one instant, which passes the limit of 20,000 for each of four nodes.
The run ends there, so it does not show that the network then settles.

**Fix to try.** Let the limit grow with the packets that a waking node finds waiting. That loosens a check, and was not tried.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
