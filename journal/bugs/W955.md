# W955: our client gives a replayed ID its key after a failed collection

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** Each key can be collected once, and a replayed ID does not get it again under the token of the first call (`crates/client/src/tokens.rs`).

**How it showed.** Bob asked for A and B, and then for A, while his node was paused. Afterwards he got A and B, and then A again. It also needs no fault: with A finished, he asked for A and B (400), B (served), A and B (400), and B (served again). Each showed in 3 of 3 runs, and each control held.

**Cause.** [L653](L653.md)'s fix. `Tokens::lend` takes only the first entry that overlaps, and a dropped `Loan` puts back every ID that it named. So an ID stays with a token under which its key has been returned, and the node now accepts that token for any list.

**Fix.** A token is lent again only to a call whose IDs it all still owes, and a returned ID leaves every entry.

**Cost.** A retry that adds other IDs gets a new token, as in release 0.3.0.

**Test.** `bugs/cases/w955_failed_collection_lets_a_replay_in.py`, which showed the bug before the fix.
