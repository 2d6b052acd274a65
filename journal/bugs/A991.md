# A991: the answer to one void settles another, so a revoked master's keys live on abroad

**Closed.** An acknowledgement settles only the IDs that it names.

**Found by** the [search of two gateways](../decisions/gateway-search.md), at seed 3087. It was not staged on real processes.

**How it showed.** An export fails while the peer is cut off, and a name of its pair is then revoked. Half a minute after the cut has healed, nothing is owed, and an earlier key is still collected abroad.

**Cause.** A stored void was settled by any acknowledgement of its first ID. A revocation's void begins with the latest key, and a failed export has a void of its own for that one.

**Cost.** A void whose keys get different answers may be sent up to three times.

**Tests.** `an_acknowledgement_settles_only_the_keys_that_it_names`, in `crates/site/gateway/src/book/tests.rs`, and that seed.
