# P21: a node waited again for a witness that had died long before

**Found by** a model testing the core.

**How it showed.** One of three witnesses was dead, and a second came back from a reboot. Pairs at that node were refused for 5 s more, although a quorum ran. It was new with [P20](P20.md)'s fix.

**Cause.** Any time without a quorum counted as the node's own isolation, after which every silent witness got 5 s again.

**Fix.** Each witness's silence counts from when a quorum has answered without it, and nothing restarts that but its own answer. This also mends [P25](P25.md).

**Cost.** A dead witness is given up half a second later.

**Test.** `sleepers::a_witness_that_died_long_ago_is_not_waited_for_again_when_a_quorum_returns`.
