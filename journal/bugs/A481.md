# A481: an approval counted whatever had become of its certificate

**Found by** a model testing [two-person control](../reviews/approvals.md), before its release. It was found by reading the code. A listed key counted although its certificate had expired, was in a CRL, or came from no trusted CA.

**Cause.** Only the proposer's certificate was checked.

**Fix.** Every signer's is, for editions and orders. `approve` also refuses a signer whom the change itself shuts out, since nodes would enforce its revocations and then refuse its files.

**Test.** `a_node_obeys_no_one_operator_although_that_one_has_the_cas_key` in `processes/approvals.rs`.
