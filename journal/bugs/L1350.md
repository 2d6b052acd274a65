# L1350: a former recorder's old deed ends a key that both keepers still have

**Found by** the fault search, in seed 3298734886364. It has been shown only in virtual time.

**Promise broken.** An acknowledged key can be collected while a copy of it is left.

| Seconds | What happens |
|---|---|
| 1.63 to 1.78 | Site 0 ties the key to a token, with no wrap. Nodes 11 and 3 each store that deed, as its recorder in turn. |
| 1.77 | Its first machine goes back to an older disk, which lacks the key |
| 2.47 | A retry gets the key, now wrapped. Node 1, the next recorder, stores the new deed. So do keepers 16 and 18. |
| 3.74, 4.06 | Node 1 and the site's second machine lose their disks |
| 8.872 | The first machine takes over, with the old deed from nodes 3 and 11 |
| 8.874 | Both keepers' deposits arrive. The slave then gets `NotFound`. |
| 8.877 | Both keepers list the key's pads as whole |

**Cause.** For a deed with no wrap, whose key is on no disk here, `review_deed` in [`deeds.rs`](../../crates/site/core/src/stock/ledger/deeds.rs) ends the key at once. `recall` then ignores the keepers' deed, since `has_ended` is true. The trace shows the ended deed's write, and no write for the deposits. The rest is from reading the code.

**The same mistake elsewhere.** An older wrap, with a pad at a keeper that has retired, ended its key likewise. A former recorder's deed replaced a later wrap that was parked on the disk. And a recovery node ended a wrap on a keeper's word while a recorder had yet to give a later one. The first was staged, and the other two were read.

**Fix.** Fetch all, then judge. A deed with a token, for a key within the node, stays parked until every keeper has answered or retired. No deed replaces a later wrap. A recovery node ends no wrap on a keeper's word until its estate is whole.

**What lost.** Giving up at the end of the key's lifetime. A key that comes back starts its lifetime again, so a timer could give one token two keys.

**Cost.** No sync or message. After a lost disk, a retry for a key that really is lost gets `catching_up` for as long as any neighbour is silent.

**Tests.** `scripted/keepers/older_deeds.rs`, whose three fail without the fix, and a unit test in `estates.rs`.
