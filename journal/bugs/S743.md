# S743: a large set in the machine's own firewall stops every tunnel

**Known issue.** A large set in the machine's own firewall stops every tunnel.

**Found by** a model trying what others' public reports describe.

**What happens.** With 200,000 or 300,000 ranges in an interval set of another table, as in a list by country, no new key is loaded. The tunnel stops and stays down, with both agents running and key ample.

**Trigger.** No fault. nftables 1.0.6, which is Debian 12's. Before any `add element` it reads the elements of every table's interval sets. The agent's renewal took 0.3 s with 50,000 ranges, each second, and 7.3 s with 200,000. Later versions were not tried.

**Promise.** TUN1. The manual names no limit on the machine's own rules, and no least version of `nft`.

**Cause.** crates/tunnel/src/devices/firewall.rs:190 and 196 renew by `add element`, and devices/mod.rs:23 and 58 kill `nft` after 5 s. `renew` then tries the whole table, which ends with the same commands. It holds the leases' lock throughout, so `allow` and `note_port` (135, 148), and with them every look at WireGuard, wait too.

**Fix to try.** Give the elements inside the set's declaration (`flush set`, then `table … { set … { elements = … } }`), if that reads no cache, or use netlink directly. Do not hold the lock for `note_port`.

**Runs.** 3 of 3, and once by hand. The control, with 300 ranges, holds. A much faster machine may need a larger set.
