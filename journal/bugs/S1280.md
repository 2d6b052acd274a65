# S1280: an IPsec slave keeps a session that lacks a child, and ends the whole one

**Known issue.** If a rekey of an IPsec tunnel stops between two children, the slave ends the old session after 23 s. Some children, or all, then pass nothing until the master brings another key.

**Found by** a model testing the third fixes to the tunnels.

**Promise.** If an agent restarts or messages are lost, [the tunnel goes on](../../docs/tunnels.md#what-holds).

**How it showed.** A tunnel had two children. The master's agent ended after it had started the first, and the second stopped 23 s later. In another form, IKE was lost from the second child on, until the master had gone back to the old key. Its agent then ended, and both children stopped. Each showed in 3 of 3 runs. Neither does if the rekey finishes, or before the fix of [S1113](S1113.md).

**Cause.** After `MASTER_HAS_DECIDED`, `try_out` (`crates/tunnel/src/devices/ipsec.rs`) takes it that the master kept the key. It may as well have withdrawn it, or be down. The slave used to go back to the old key.

**Fix to try.** Let only the old session's end count, never the time. If the word of that end may be lost, keep the key when the master says that it holds it.

**Test.** `bugs/cases/s1280_slave_keeps_half_a_session.py`.
