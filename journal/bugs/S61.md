# S61: a pair with no uncollected keys is refused for `quota`

**Found by** the fault search, in 26,000 fresh seeds: 770003665, 770004182, 770005438, 770012340 and 1099512327906.

**Cause.** The checker was wrong. In each seed the quota is 128, and the slave took batches of 128 with no sign that he had read them, until his master held 1,297 to 1,362 such keys.
[The API](../../docs/api.md) counts unread keys in a master's ten quotas, since nothing may erase them before their time. The checker knew only the pair's own quota. Two seeds also restart the node, which the ten quotas outlast.

**Fix.** The checker counts unread keys too, from the replies alone, and allows a refusal for them only at ten quotas. No node behaves differently.
A model that had not written the change compared it with the API's rule.

**Tests.** `crates/lab/check/tests/quota.rs`, in which a refusal one key early is still caught, and the first seed in `crates/lab/sim/tests/search.rs`.
