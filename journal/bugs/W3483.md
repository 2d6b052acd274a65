# W3483: `tunnel --check` passes a value that strongSwan refuses

It is what the fix of [S3046](S3046.md) leaves. That tunnel alone stops after the agent's next start, and the log names it.

**Found by** a model testing connectors.

**Promise.** TUN4.

**Steps.** Give an IPsec tunnel's child `mark_in = '0x1O'`, and run `keybraid tunnel --check`.

**Expected** a refusal. **Got** exit status 0.

**Cause.** `Settings::check` (`crates/tunnel/src/devices/ipsec.rs`) judges only the settings that the agent reads. It passes the rest to strongSwan as text.

**Fix.** `--check` loads each connection into a running strongSwan and unloads it. It has a guard's name, no key, and a remote address that no caller has.

**Cost.** `--check` now changes strongSwan's list of connections for a moment. It cannot judge `remote_addrs` so, nor anything while strongSwan is stopped.

**Test.** `at_the_check` in `bugs/cases/s3046_one_slip_stops_every_ipsec_tunnel.py`, which failed without the fix.
