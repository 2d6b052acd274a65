# L200: a disk that was lost during the upgrade took keys and tokens with it

**Found by** a model [testing](../reviews/views-recorders-and-wraps.md) an upgrade from the real release, under load.

**How it showed.** Four nodes were stopped with 171 unfinished keys, and `west` started the new build with an empty disk. It denied 23 acknowledged keys, and 8 more that had been read under a token.
Twenty retries got new keys. A disk that was 6 s old lost 16 keys. Keys between two nodes all came back.

**Cause.** Release 0.2.0 left such a key's shares, and each token, as memos at other nodes. The new code asked only a recorder, and none had a deed until the node had run from its converted disk.

**Fix.** The conversion turns each memo into a [deposit](../decisions/deposits.md), and every run fetches those.

**Tests.** `and_a_disk_that_is_lost_before_its_first_start` and `and_one_that_is_too_recent_for_its_witnesses_to_call_old` in `crates/keybraid/tests/processes/upgrade.rs`.
