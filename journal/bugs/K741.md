# K741: a saved ruleset brings back an old firewall table, which the agent and the guard both accept

**Known issue.** A saved ruleset brings back an old firewall table, which the agent and the guard both accept.

**Found by** a model trying what others' public reports describe.

**What happens.**

1. Traffic to a subnet that was added since leaves **in clear** while the interface is down, although the agent runs. It never mends the table, and nor does `--guard` at boot.
2. With both agents stopped, a reload at both ends revives the old leases, and traffic passes under a key past `max_age_s`.

**Trigger.** The usual way to keep rules, `nft list ruleset > /etc/nftables.conf`, while the agent runs. That saves its table, with the leases' elements. Any later reload or boot loads it.

**Promise.** TUN8, TUN10 ("blocks the tunnels at boot and after `nftables.service` reloads"), TUN11 ("A running agent restores the table within a second") and TUN19.

**Cause.** crates/tunnel/src/devices/firewall.rs:113. `has_rules` takes one `jump outward` as proof of the whole table, for `shut` (108) and `renew` (168). K380's page admits that for "an edit of single rules". This needs no edit, and is in no known issue.

**Elsewhere (read, not run).** Leases are named by place (`lease_0`), so after a tunnel is removed an old table can give one device another's lease.

**Fix to try.** Put a hash of `contents` in the table, as a chain's name, and write the table anew without it. Have `--guard` always write the table, with leases from the agent's records.

**Runs.** 3 of 3 for each of the two functions. The controls, which save only the machine's own table, hold.
