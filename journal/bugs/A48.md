# A48: a disk from before the upgrade gives a revoked holder's keys to the name's next holder

**Found by** a model testing the upgrade. It is another case of [A35](A35.md).

**How it shows.** A key waits through the upgrade. Its slave is revoked and enrolled again, and gets 400 for it. The slave's node then starts from a copy of its data from before the upgrade, and the new holder gets the key with 200, in 3 of 3 runs. A copy from after the upgrade leaves it dead.

**Cause.** Keys of format 4 get the revocation counts of the start that migrates them, which were now the new holder's. A node kept its own counts, although the key's other node had the earlier ones.

**Fix.** As a session opens, a node whose disk may be old takes the other's count for a name if that is lower, and stores it. It delivers nothing until then. The sender also lists as 0 each name that was first revoked since its upgrade,
so a name that is merely missing lowers nothing.

**What failed.** At first every node took lower counts. A master's node that was restored whole, with a directory from before a name's present holder, then killed that holder's waiting keys at the slave's node.
That can still happen if the slave's node restarts as well, and meets the other before its witnesses vouch for it.

No other node had the counts for a key within one node, or if both nodes went back. The counts of a node's first upgrade are now a fact, which its [recorder](../decisions/recorders.md) keeps for good, in parts that carry a digest of the whole.
A disk that is upgraded again gathers them all, and takes the lower counts before it serves.

**What lost.** Taking such a disk's counts as 0 would kill the rightful keys of every name that was ever revoked. So would a note of the counts beside `node.toml`, for names that are revoked between an upgrade that was undone and the next.

**Test.** `a_disk_from_before_the_upgrade_revives_no_key_and_loses_none` in `crates/lab/sim/tests/scripted/delivery/revocation.rs`, and `the_counts_of_a_master_node_from_long_before_…`.
`nor_does_it_revive_one_among_many_revoked_names` has up to 40,002.
