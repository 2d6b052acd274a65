# L95: an heir to a restored disk gave a retry new keys

**Found by** a model [testing](../reviews/ledgers-and-roles.md) the fix of [S80](S80.md), which caused it. No release had it.

**How it showed.** A lone machine issued a key under a token, and was restored to just before that. Its standby came back and was handed the node while the slave's node was out of reach.
Once that was back, the retry got another key, in 6 of 6 simulated runs. Without the hand-over it got the same key in all 6.

**Cause.** An heir binds new keys before the ledgers are compared, since it knows all that the last run knew. That run may itself have been waiting for the comparison, which brings the memos back.

**Fix.** A record says that a stock's ledgers have been compared. A run that starts from a disk alone deletes it, and an heir goes by it.

**Test.** `an_heir_to_a_restored_disk_gives_a_retry_its_first_key` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
