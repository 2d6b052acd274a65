# S646: an agent that gets another identity is blocked for good by its old table

**Known issue.** An agent that gets another identity is blocked for good by its old table.

**Found by** a model testing the clients.

**What happens.** Alice is revoked, and her gateway's agent is restarted with Anna's certificate. Both agents agree on keys, but no session comes up, and the tunnel passes nothing until somebody deletes `inet keybraid_alice` by hand, or reboots. The log says only "no session came up under the new key".

**Trigger.** No fault. A certificate with another name, and the restart that the manual asks for.

**Promise broken.** docs/tunnels.md, "After changing it or a certificate, restart the agent, which interrupts no tunnel" (TUN4), and "The tunnel comes back with the next key" (TUN16).

**Cause.** The table is named after the certificate (crates/tunnel/src/devices/firewall.rs:96-100), and `raise` replaces only the table of that name. The old one stays. Its lease and its `watched` set lapse, so it drops the interface's traffic and every WireGuard handshake.

**The same mistake elsewhere.** From reading: IPsec's subnets are dropped in the same way. The name also maps each character that is not an ASCII letter or digit to `_`. So two agents on one machine, such as `gw-1` and `gw.1`, or two with one certificate, share a table, and the later one removes the other's rules unnoticed.

**Fix to try.** Note the table's name in the `state` folder, and delete the earlier table in the transaction that writes the new one. Add a hash of the whole name to the table's.

**Runs.** 2 of 2. The control, which enrols the same name again, holds.
