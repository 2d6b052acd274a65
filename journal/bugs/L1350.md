# L1350: a former recorder's old deed ends a key that both keepers still have

**Known issue.** If a key within a site with a standby gets its wrap only after it was first recorded, and the site and its latest recorder then lose their copies, a former recorder's deed ends it. The slave gets 400, although the keepers could rebuild the key. That is past the fault budget.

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

**Fix to try.** Keep such a deed parked until the keepers have answered.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` expects the failure.
