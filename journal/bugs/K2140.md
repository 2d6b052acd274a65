# K2140: keepers that come together again give an ID to a second pair

**Found by** a model looking for what one bad disk could still do after [K1741](K1741.md).

**How it showed.** A new link puts one of a register's four keepers out, and a key crosses. The new neighbour then retires, so the first four keep the register again.
Two of them had missed both changes, the third is silent, and the gateway loses its book. The peer's key was then `relayed` for another pair. That takes one bad disk.

**Cause.** A list of keepers was known by its names alone. So a book's note from the first time passed for the second, and so did a running machine's copy. Both nodes also counted as having stayed throughout.

**Fix.** A list comes back only by a retirement, and retirements never come undone. So a register's **roster** is its keepers with the number of its possible keepers that have retired. Notes, copies and inquiries go by that.
Two nodes count as having stayed only if, since this machine's last copy, no node has both joined and another retired.

**Cost.** The retirement of a gateway, or of any node that has been linked to one, makes its keepers copy again. They take only what is new. If a link was added too and the gateway is down, they wait for every possible keeper.

**Test.** `keepers_that_come_together_again_copy_what_was_stored_meanwhile` in `crates/site/gateway/src/search/repeats.rs`, which also runs with the fix taken out.
