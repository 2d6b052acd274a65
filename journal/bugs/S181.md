# S181: a WireGuard slave that dies in a rekey leaves the devices on different keys

**Known issue.** If a WireGuard tunnel's slave agent dies between loading a key and saying so, the devices have different keys until it is back. After a minute or more of that the session may end, before `max_age_s`.

**Found by** the model that wrote the tunnel agent. **Open.**

**Cause.** A peer has one pre-shared key, and the master cannot tell whether a silent slave has loaded the new one. The session in force lasts until 180 s after its handshake. Nothing leaves in clear, and systemd restarts the agent in a second.

**A way to mend it.** The master could try the unanswered key once its session has lapsed. Trying it at once would end a working session whenever the slave had not loaded it.

**Test.** `a_wireguard_slave_that_dies_in_a_rekey_…` in `crates/tunnel/tests/seeded.rs`.
