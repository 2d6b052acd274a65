# W2448: calls that overlap on two connections may be answered out of order

**No bug.** The promise was worded too strongly, and now says so.

**Found by** a model checking a record of clients, in [the last check of 0.5.0](../reviews/last-check-0.5.0.md). At one machine, 390 of 2,903 overlapping calls were.

**Why there is no fix.** Two replies on two connections have no order that a node controls. It can send the lower ID first, and the network or the caller's threads can still deliver it second. To prevent that, it would have to hold each reply until the last was known to be read, and ETSI 014 has no such acknowledgement.

What a node can promise is that each ID is above all that the pair had when it called. The checker holds every run to that. A master that needs more makes one call at a time.
