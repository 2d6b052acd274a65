# W2161: a void of all keys missed one whose call had met a full queue

**Found by** a model reading the change that [runs a crossing's commits side by side](../decisions/gateway-commits.md). It was in no release.

**How it showed.** A gateway of one machine refused a peer's key, since its book's queue had just filled. The peer voided all of the pair's keys, and the slave could still collect that one.

**Cause.** The row went to the other holders before the gateway's own book had taken the job. A void of all keys lists that book alone.

**Fix.** The gateway queues its own job first, and sends nothing if there is no room. A void's listing joins the same queue, so it sees the row. The syncs still run side by side.

**Test.** `a_void_of_all_keys_ends_one_whose_call_met_a_full_queue`, in the gateway's `search/stories.rs`.
