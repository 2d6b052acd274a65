# S181: a WireGuard slave that dies in a rekey leaves the devices on different keys

**Found by** the model that wrote the tunnel agent.

**Cause.** A peer has one pre-shared key, and the master cannot tell whether a silent slave has loaded the new one. The session in force lasts until 180 s after its handshake. Nothing leaves in clear, and systemd restarts the agent in a second.

**Fix.** While the slave is silent and a handshake is overdue, the master's device has the two keys in turn, until one brings a session. That leaves the present session alone.
The master keeps only its last offer, in memory. If it restarts too, the tunnel can still pause until the slave is back.

**Test.** `a_wireguard_slave_that_dies_in_a_rekey_…` in `crates/tunnel/tests/seeded.rs`.
