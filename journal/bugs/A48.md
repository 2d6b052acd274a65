# A48: a disk from before the upgrade gives a revoked holder's keys to the name's next holder

**Known issue.** If over 2,048 names had been revoked at the upgrade, a data folder put back from before release 0.2.0 can give a revoked holder's waiting key within that node to the name's next holder.

**Found by** a model testing the upgrade. It is another case of [A35](A35.md).

**How it shows.** A key waits through the upgrade. Its slave is revoked and enrolled again, and gets 400 for it. The slave's node then starts from a copy of its data from before the upgrade, and the new holder gets the key with 200, in 3 of 3 runs. A copy from after the upgrade leaves it dead.

**Cause.** Keys of format 4 get the revocation counts of the start that migrates them, which were now the new holder's. A node kept its own counts, although the key's other node had the earlier ones.

**Fix.** As a session opens, a node whose disk may be old takes the other's count for a name if that is lower, and stores it. It delivers nothing until then. The sender also lists as 0 each name that was first revoked since its upgrade,
so a name that is merely missing lowers nothing.

**What failed.** At first every node took lower counts. A master's node that was restored whole, with a directory from before a name's present holder, then killed that holder's waiting keys at the slave's node.
That can still happen if the slave's node restarts as well, and meets the other before its witnesses vouch for it.

No other node had the counts for a key within one node, or if both nodes went back. The counts of a node's first upgrade are now a fact, which its [recorder](../decisions/recorders.md) keeps for good, for up to 2,048 revoked names.
A disk that is upgraded again takes the lower of the two before it serves. With more names the counts do not fit one message, and no recorder is told any.

**What lost.** Taking such a disk's counts as 0 would kill the rightful keys of every name that was ever revoked. So would a note of the counts beside `node.toml`, for names that are revoked between an upgrade that was undone and the next.

**Test.** `a_disk_from_before_the_upgrade_revives_no_key_and_loses_none` in `crates/lab/sim/tests/scripted/delivery/revocation.rs`, and `the_counts_of_a_master_node_from_long_before_…`.
`nor_does_it_revive_one_among_many_revoked_names` holds with 2,048 names, and is expected to fail with 2,049.
