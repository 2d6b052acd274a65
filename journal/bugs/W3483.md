# W3483: `tunnel --check` passes a value that strongSwan refuses

**Known issue.** It is what the fix of [S3046](S3046.md) leaves. That tunnel alone stops after the agent's next start, and the log names it.

**Found by** a model testing connectors.

**Promise.** TUN4.

**Steps.** Give an IPsec tunnel's child `mark_in = '0x1O'`, and run `keybraid tunnel --check`.

**Expected** a refusal. **Got** exit status 0.

**Cause.** `Settings::check` (`crates/tunnel/src/devices/ipsec.rs`) judges only the settings that the agent reads. It passes the rest to strongSwan as text.

**A fix to try.** Have `--check` load the connection into the running strongSwan under a name of its own, with no key, and unload it. A second parser here would differ from each strongSwan's.

**Test.** `at_the_check` in `bugs/cases/s3046_one_slip_stops_every_ipsec_tunnel.py`.
