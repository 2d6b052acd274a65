# L1070: a book that has dropped a damaged row gives no warning for a second

**Found by** the [gateway search](../decisions/gateway-search.md), at one of 450 fresh seeds. It has not been staged on real processes.

**How it showed.** The slave's node dropped its damaged rows. No machine was catching up 250 ms later, so the gateway's disk was replaced, and a relayed key was lost.

**Promise.** `status` [warns](../../docs/gateways.md#after-a-restart-or-a-move) for as long as a second disk must not be replaced.

**Cause.** The warning went by the copies that were under way, and those began again only at the chores' next look.

**Fix.** A copy counts as undone from the moment of a later loss. The warning, the check at a departure and the [census](../decisions/gateway-census.md) all ask that one function.

**Cost.** The warning, and the marks on keys, begin up to a second sooner. A check reads one more counter, which was not timed.

**Tests.** `a_book_warns_as_soon_as_it_has_dropped_a_row`, in `crates/site/gateway/src/search/stories.rs`, and seed 10339.
