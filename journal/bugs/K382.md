# K382: a lease covered a WireGuard device that had lost its key

**Found by** a model [testing the tunnels' guard](../reviews/cities.md). With both agents stopped, WireGuard that restarted at both ends with no pre-shared key passed traffic for up to `max_age_s`.

**Cause.** The kernel's lease named an interface, and cannot see its keys.

**Fix.** The kernel passes only what an agent has vouched for.

- The agent puts an interface that it has keyed in group 27490, and the lease covers no other. One that is made anew is in group 0. Its index would do too, but that would have to outlive the table and the agent.
- Another key can enter only by a handshake, so those pass only within 10 s of the agent's last renewal. [K490](K490.md) is what that leaves.

**Cost.** The agent runs `ip`, and takes over the interface's group. If either agent stays down, its tunnels stop with their sessions, within 180 s, where they lasted until `max_age_s`.

**Test.** `bugs/cases/k382_wireguard_unkeyed.py`.
