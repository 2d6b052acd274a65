# S1302: an IPsec slave keeps the second session in a row that lacks a child

**Found by** a model testing the fix of [S1280](S1280.md).

**Promise.** If an agent restarts or messages are lost, [the tunnel goes on](../../docs/tunnels.md#what-holds).

**How it showed.** A rekey lost its first packet, and the master's agent ended before it began the second child. The slave withdrew that key. The same befell the next rekey, and the second child stopped, in 3 of 3 runs. It went on if that rekey finished.

**Cause.** It is a remainder of S1280. `settle` (`crates/tunnel/src/devices/ipsec.rs`) marks a withdrawn key's missing children as `refused`. So the slave keeps the next key once one child is up, and ends the whole session.

**Fix.** The master's offer names the key that it has in use. If that is the slave's too, the master has kept no session that lacks a child, so the slave waits for all of them. A master of release 0.4.0 names none, and is treated as before.

**Test.** `bugs/cases/s1302_second_half_session_is_kept.py`.
