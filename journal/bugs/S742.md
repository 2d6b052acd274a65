# S742: an agent that gets a new SAE ID is blocked for good by its own old table

The same bug as [S646](S646.md), whose page says where it stands.

**Found by** a model trying what others' public reports describe.

**What happens.** The tunnel comes up, stops once the old table's lease ends, and never comes back. At first `keyed` is still 1. The log says only "no session came up under the new key".

**Trigger.** No fault. One end is enrolled under another name, both files are changed, and both agents are restarted. A new certificate with another common name would do the same.

**Promise.** docs/tunnels.md: "After changing it or a certificate, restart the agent, which interrupts no tunnel" (TUN4); TUN1.

**Cause.** crates/tunnel/src/devices/firewall.rs:100 names the table after the certificate, and `raise` replaces only that one. `keybraid_alice` stays. Its sets run out, and it then drops the port's handshakes and all of the interface's traffic, until a reboot or `nft delete table`.

**Elsewhere (read, not run).** IPsec's lease does the same. A file with its last tunnel taken out is refused ("there is no [[tunnel]]"), so that table stays too, against "It is no longer guarded". So does removing the package. Two names that differ only outside ASCII letters and digits share one table.

**Fix to try.** Keep the table's name in `state`, and delete the former one in the transaction that writes the new one. Or name the table after `state` or the file, which also spares `--guard` the certificate.

**Runs.** 3 of 3, and once by hand. The control, a renewal under the same name, holds.
