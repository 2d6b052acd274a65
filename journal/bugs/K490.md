# K490: WireGuard peers that are replaced as their agents stop pass traffic

**How it showed.** If both ends' WireGuard peers are replaced in place with no pre-shared key, or the same one, traffic passes until an agent looks, within 2 s. Within 10 s of both agents stopping, it passes for one session of 180 s.

**Found by** a model fixing [K382](K382.md), of which it is the rest.

**Cause.** The kernel cannot see a peer's key, and learns that the agent has gone only by a timeout. A shorter one would drop handshakes whenever a busy machine held the agent up.

**Fix.** `--check` reads WireGuard's own file. It [refuses](../decisions/unsafe-tunnel-layouts.md) `SaveConfig`, and a peer whose `PresharedKey` does not begin as its `PublicKey` does. So two files that pass share no key.
An agent bars a tunnel whose file has `SaveConfig` or no key, checked or not. Each message between the agents names its file's key by a digest, so they bar the same key at both ends too. An agent keeps what it heard across restarts. Release 0.4.0's agent ignores that field, and sends none.

What root does outside those files is [K2120](K2120.md).

**Cost.** Each such file needs a new key once, and one that is elsewhere must be named.

**Test.** `bugs/cases/k490_reloaded_file_passes_traffic.py`, and the one in `crates/tunnel/src/devices/wireguard_file.rs`.
