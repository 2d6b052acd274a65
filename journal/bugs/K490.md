# K490: WireGuard peers that are replaced as their agents stop pass traffic

**Known issue.** If both ends' WireGuard peers are replaced in place with no pre-shared key, or the same one, traffic passes until an agent looks, within 2 s. Within 10 s of both agents stopping, it passes for one session of 180 s. Give the two ends' own files different keys.

**Found by** a model fixing [K382](K382.md), of which it is the rest.

**Cause.** The kernel cannot see a peer's key, and learns that the agent has gone only by a timeout. A shorter one would drop handshakes whenever a busy machine held the agent up.

**Fix to try.** Queue each handshake to the agent, which passes it once it has looked at the keys. The test machine's kernel has no `queue`, so it was not built. A table with `flags owner` would end with the agent, but no other program may write to one, as loading a saved ruleset does.

**Test.** `both_peers_are_replaced_as_the_agents_stop` in `bugs/cases/k382_wireguard_unkeyed.py`.
