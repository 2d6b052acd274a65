# S2739: the package's upgrade fails if a tunnel agent's PIN is a systemd credential

**Found by** a model trying faults from public reports.

**Promise.** OPS70 (an upgrade restarts a checked agent), with HSM1. The manual offers `LoadCredential=` for the PIN, and a URI for a tunnel's key.

**Takes.** Plain use.

**Steps.** Give a safe WireGuard tunnel a key whose `pin-source` is a credential's name. `tunnel --check` passes with `$CREDENTIALS_DIRECTORY` set, as in the unit. Run the package's `postinst configure`, with a stand-in for `systemctl` that says that the agent runs.

**Expected.** It restarts the agent, and exits with 0.

**Got.** It fails: "`$CREDENTIALS_DIRECTORY` is not set", and then "Mend its layout". Nothing is wrong with the layout. The old agent goes on running, and the advised `dpkg --configure keybraid` runs the same script.

**How often.** 3 of 3. The control, with the PIN in a file, passes.

**Cause, traced.** `packaging/debian/postinst` runs `tunnel --check` outside the unit. `run` in `crates/keybraid/src/commands/tunnel.rs` calls `Agent::new`, which logs in to the token, before it looks at the layout.

**Fix.** `postinst` runs the check with `$CREDENTIALS_DIRECTORY` set to `/run/credentials/keybraid-tunnel.service`, where systemd keeps the running unit's. Its message no longer blames the layout. A check of the layout alone would have needed a new option, and would restart an agent whose token is away.

**Elsewhere.** A module's variable in a drop-in must still be given to `dpkg --configure`, as `docs/tunnels.md` says. `docs/hsm.md` says how the other commands get a credential.

**Cost.** None.

**Test.** `bugs/cases/s2739_upgrade_with_a_pin_in_a_credential.py`, which puts a folder of its own in that one's place. It has not been run under a real systemd.
