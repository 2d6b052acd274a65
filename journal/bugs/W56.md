# W56: a master's retry gets other keys

**Found by** the fault search, in 26,000 fresh seeds: 2199023957509.

**Cause.** A lone node issued a key between two of its applications. The link to one of its [keepers](L33.md) was removed, and the node lost its disk. The retry waited only for present neighbours, and only for 10 s, since one with no link key could not answer.
A retry also got new keys after a second start, once the witnesses knew the new disk, and after its slave had moved, since the memo was then with the former home.

**Fix.** The answers of [L68](L68.md) name the tokens that each node has, and the slave's former homes are asked too. A call that any node has named waits until its keys are back, with no limit, whatever the witnesses say. One keeper's word is enough.
Other calls no longer wait for a neighbour that has no link key, so the 10 s are gone.

**What lost.** Asking every node once a key was seen to lack a share. It failed if neither keeper was still a neighbour.

**Cost.** One question to each of those nodes in each run, and a sync at each.

**What no fix can remove.** If every node that has the memo is silent, the node has exactly the same inputs as for a new call. It must serve both or neither, and neither would stop the pair whenever a neighbour is down. So that retry gets new keys, and the first expire unused.

**Tests.** The `a_retry_` tests in `scripted/keepers/unheard.rs`, and the seed in `crates/lab/sim/tests/search.rs`.
