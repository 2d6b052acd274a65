# K490: WireGuard peers that are replaced as their agents stop pass traffic

**How it showed.** If both ends' WireGuard peers are replaced in place with no pre-shared key, or the same one, traffic passes until an agent looks, within 2 s. Within 10 s of both agents stopping, it passes for one session of 180 s.

**Found by** a model fixing [K382](K382.md), of which it is the rest.

**Cause.** The kernel cannot see a peer's key, and learns that the agent has gone only by a timeout. A shorter one would drop handshakes whenever a busy machine held the agent up.

**Fix.** `--check` reads WireGuard's own file. It [refuses](../decisions/unsafe-tunnel-layouts.md) `SaveConfig`, and a peer whose `PresharedKey` does not begin as its `PublicKey` does. So two files that pass share no key.
An agent bars a tunnel whose file has `SaveConfig` or no key, checked or not.

**Limits.** Root at both ends stays trusted: he can give both one key, by `wg set` or by files that `--check` refuses. An agent only logs a key of the wrong form, or a file that it cannot find, since barring those would stop every tunnel that follows release 0.4.0's manual.

**Cost.** Each such file needs a new key once, and one that is elsewhere must be named.

**Not built.** Queue each handshake to the agent, which passes it once it has looked at the keys. The test machine's kernel has no `queue`. A table with `flags owner` would end with the agent, but no other program may write to one, as loading a saved ruleset does.

**Test.** `bugs/cases/k490_reloaded_file_passes_traffic.py`, and the one in `crates/tunnel/src/devices/wireguard_file.rs`.
