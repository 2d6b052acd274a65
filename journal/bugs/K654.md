# K654: saved firewall rules bring an old table back, and neither the guard nor the agent replaces it

The same bug as [K741](K741.md), whose page says where it stands.

**Found by** a model testing the clients.

**What happens.** After the machine's rules are reloaded, a subnet that was added to the tunnel since they were saved is unguarded. Its traffic leaves in clear once the interface is down, with the agent running. And if both agents are stopped and both ends reload, the saved leases return, and traffic passes under a key that is past `max_age_s`.

**Trigger.** The operator saves the rules with `nft list ruleset`, which includes the agent's table. `nftables.service` later reloads them, and the guard runs.

**Promise broken.** docs/tunnels.md: the guard blocks the tunnels after that service reloads, and "A running agent restores the table within a second" (TUN8, TUN10, TUN11, TUN19). It shares a cause with the rest of K380, but needs no edit of the table.

**Cause.** `shut` and `renew` take any table with `jump outward` for the right one (crates/tunnel/src/devices/firewall.rs:108-116 and 168-173). `shut` also leaves its leases alone.

**The same mistake elsewhere.** From reading: the guard at boot keeps such a table too.

**Fix to try.** Put a digest of the contents in the table, and compare that. Have `shut` write the table anew, with no lease, unless an agent holds the lock on `state`.

**Runs.** 2 of 2 for each function. The controls, whose saved rules lack the table, hold.
