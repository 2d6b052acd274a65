# W955: our client gives a replayed ID its key after a failed collection

**Known issue.** After a failed collection of several keys, our client can return one of them twice, marked as a possible repeat.

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** Each key can be collected once, and a replayed ID does not get it again under the token of the first call (`crates/client/src/tokens.rs`).

**How it showed.** Bob asked for A and B, and then for A, while his node was paused. Afterwards he got A and B, and then A again. It also needs no fault: with A finished, he asked for A and B (400), B (served), A and B (400), and B (served again). Each showed in 3 of 3 runs, and each control held.

**Cause.** [L653](L653.md)'s fix. `Tokens::lend` takes only the first entry that overlaps, and a dropped `Loan` puts back every ID that it named. So an ID stays with a token under which its key has been returned, and the node now accepts that token for any list.

**Fix to try.** On success, remove the returned IDs from every entry. Lend a token only to a call whose IDs that token still owes, or which adds none that it has returned. One way is to keep the returned IDs with the token, and ask for those under a new one.
