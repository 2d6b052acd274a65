# S1280: an IPsec slave keeps a session that lacks a child, and ends the whole one

**Found by** a model testing the third fixes to the tunnels.

**Promise.** If an agent restarts or messages are lost, [the tunnel goes on](../../docs/tunnels.md#what-holds).

**How it showed.** A tunnel had two children. The master's agent ended after it had started the first, and the second stopped 23 s later. In another form, IKE was lost from the second child on, until the master had gone back to the old key. Its agent then ended, and both children stopped. Each showed in 3 of 3 runs. Neither does if the rekey finishes, or before the fix of [S1113](S1113.md).

**Cause.** After `MASTER_HAS_DECIDED`, `try_out` (`crates/tunnel/src/devices/ipsec.rs`) takes it that the master kept the key. It may as well have withdrawn it, or be down. The slave used to go back to the old key.

**Fix.** Time no longer counts. A slave that has withdrawn a key for want of a child does not wait for that child under the next key, in case the master gave it up and the word of the old session's end was lost.

**Cost.** If that word is lost, the tunnel pauses once, until the next key, as it may for any lost packet of a rekey. Nothing was timed.
**What that guess leaves** is [S1302](S1302.md).

**Test.** `bugs/cases/s1280_slave_keeps_half_a_session.py`.
