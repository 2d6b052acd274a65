# L1700: after a restore of every node, a stray copy that took a dead machine's place lost the keys that only it had

**Found by** a model testing its fix of [L78](L78.md), of which this was a remainder. It has been shown only in virtual time.

**How it showed.** Every machine was restored but a stray copy of a standby, and that standby was down when the copy was heard again. A key that only the copy had got 400.
A standby that was simply left out of the restore lost its keys in the same way.

**Cause.** Only a stopped copy offered its keys. Nothing stopped this one. It followed the restored machine, and was sent that one's disk, as any standby is.

**Fix.** A copy of the partner's disk never erases a key whose serial that disk has skipped. The machine moves such keys to records of its own, in the commit that takes the copy ([`overwritten.rs`](../../crates/site/core/src/stock/ledger/overwritten.rs)).
It offers them as a stopped copy does, to its partner or to its own node. Each is erased in the commit that ends the skipping of its serial, or after a lifetime, or at a revocation.

An ordinary crash leaves such keys too, from a commit that only one disk had. So a key within the node is now also refused if one of its pads is ready or is another key's, which shows that no reply had it.

**What lost.**

- Offering before following. A returning machine's cover would wait for the other end of every stock, which may be down.
- Keeping the keys in memory. One more restart would lose them.

**Cost.** The standby compares the ledger's records once more for each copy, and decodes those that differ and lie in a skipped range. Before `finalise` the keys stay in memory, since 0.4.0 could not open the record.

**Tests.** `it_comes_back_although_the_copys_original_has_died_meanwhile` and `a_key_that_a_copy_has_overwritten_waits_on_that_disk_for_its_other_end` in `crates/lab/sim/tests/scripted/copies/leftovers.rs`.
