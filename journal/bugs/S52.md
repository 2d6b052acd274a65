# S52: a revoked application's signing request failed a whole batch

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** The CA signed everything in `requests/`, as the manual says, and `install-cert` refused the batch for a name that had been revoked.

**Cause.** Only a removed standby or simulator had its request withdrawn.

**Fix.** Every change drops the requests, and the waiting keys, of revoked applications and auditors and of retired nodes.

**Cost.** None. A certificate that the CA had already made for such a name is still refused, with its file's name.

**Test.** `certificates::outside::a_holder_that_is_revoked_or_retired_leaves_no_request_for_the_ca`.
