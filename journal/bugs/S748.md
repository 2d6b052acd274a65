# S748: WireGuard that restarts with its saved key passes nothing until the next rekey

The same bug as [S644](S644.md), whose page says where it stands.

**Found by** a model trying what others' public reports describe.

**What happens.** After a restart of the interface, no traffic passes for the rest of `interval_s`: up to 120 s by default. Both agents show `keyed` 1, so the manual's alerts are silent.

**Trigger.** `wg-quick` with `SaveConfig = true`, as in its manual page's example for a server, and `systemctl restart wg-quick@wg0`. The script takes the same steps: `wg showconf`, a new interface, `wg setconf`.

**Promise.** TUN18: "A device restarts: a new key follows within seconds". TUN21.

**Cause.** crates/tunnel/src/devices/wireguard.rs:209. `audit` compares only the pre-shared key. The new interface is in group 0, so the firewall drops its traffic, and only a change of key marks it again (164, 199). K382's fix brought this. A look that finds no interface counts as a failure, not a miss (protocol/custody.rs:172), so `keyed` stays 1 even while the interface is gone.

**Elsewhere (read, not run).** Anything else that resets the group does the same.

**Fix to try.** Have each look read the interface's group too, and count a wrong one as a miss. Or count a held key with no handshake as one.

**Runs.** 2 of 2, and 3 of 3 with no pause in the restart. The control, whose file has another key, holds.
