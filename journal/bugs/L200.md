# L200: a disk that is lost during the upgrade takes keys and tokens with it

**Known issue.** If a node with no standby loses its disk between its last run under release 0.2.0 and the first seconds under a later one, its slaves get 400 for waiting keys within that node, and its masters' retries get new keys.

**Found by** a model [testing](../reviews/views-recorders-and-wraps.md) an upgrade from the real release, under load.

**How it showed.** Four nodes were stopped with 171 unfinished keys, and `west` started the new build with an empty disk. It denied 23 acknowledged keys, and 8 more that had been read under a token.
Twenty retries got new keys. A disk that was 6 s old lost 16 keys. Keys between two nodes all came back.
Nothing was lost by a site with a standby, or when the disk was emptied or put back 5 s after the upgrade.

**Cause.** Release 0.2.0 left such a key's shares, and each token, as memos at other nodes. The new code asks only a recorder, and none has a deed until the node has run from its converted disk.

**Until it is fixed,** start every node from the disk that it stopped with, and replace or restore none until `one-copy` is clear. Replace a dead machine before the upgrade.

**Test.** `and_a_disk_that_is_lost_before_its_first_start` in `crates/keybraid/tests/processes/upgrade.rs` is expected to fail.
