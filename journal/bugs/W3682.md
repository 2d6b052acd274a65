# W3682: a retry gets new keys if its node and all of its witnesses go back to disks from before the recorder was named

**Limit of the design.** It is far past the fault budget. No ID is used twice.

**Found by** the fault search, on seed 3301676383546, and traced by a model.

**Steps.** Node 6 has node 1 as its recorder, and serves a token at 19.3 s. At 20.15 s both of its machines, the slave's node and five more go back to disks from 6 s. Its list of witnesses also becomes five of those, without node 1. A retry at 20.7 s gets new keys.

**Cause.** The witnesses know only the view from 6 s, whose recorder is node 3. Node 6 seals that one, which has nothing. Only node 1 has the token.

**Why no fix is possible.** Every disk that node 6 has reason to ask is as it was at 6 s. So its start is the same as one after a power cut at 6 s, when the token is new and must be served. To tell them apart it would have to hear from every node at each start, and then any one that is down would stop it. The judge does not excuse this, since the recorder's disk is whole.

**Test.** `a_seed_of_w3682_gives_a_retry_new_keys` in `crates/lab/sim/tests/search.rs`.
