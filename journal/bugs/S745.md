# S745: a WireGuard peer with thousands of `AllowedIPs` gets no key

**Found by** a model trying what others' public reports describe.

**What happens.** Each rekey fails with "cannot run `wg`: Argument list too long". The tunnel stops at `max_age_s`, and stays down.

**Trigger.** No fault. The peer has 9,000 routes, as in a split tunnel by country, which WireGuard itself carries. The limit is 128 KiB of text: about 8,000 of IPv4.

**Promise.** TUN1 and TUN16. The manual names no limit.

**Cause.** crates/tunnel/src/devices/wireguard.rs:153 gives the whole list to `wg set` as one argument, and Linux takes at most 128 KiB in one.

**Elsewhere (read, not run).** The same call ends a session. So the agent cannot stop that tunnel, its lease lapses, and every other tunnel on the interface stops too.

**Runs.** 3 of 3, and once by hand. The control, with 900 routes, holds.

**Fix.** A long list goes to a stand-in peer by `wg addconf`, the peer is made anew, and the list comes back. The device has it throughout, so an agent that is killed in between finds the stand-in and finishes.

**Cost.** Four runs of `wg` for such a peer, during which it passes nothing.

**Test.** `bugs/cases/s745_long_list_of_allowed_ips.py`, which showed the bug before the fix.
