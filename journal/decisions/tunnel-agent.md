# One agent for WireGuard and IPsec

## The problem

Each kind of tunnel took its own script, and in a shortage both went on under stale keys. Neither device uses a key because it has been
loaded: WireGuard reads it at the next handshake, and strongSwan only in a new IKE session.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Replays | The tunnel's key is derived from the node's key and a random value from each end | Refusing possible repeats: a far pair's keys can all be marked, so its tunnel would never start. Rising IDs: they need memory that outlives the machine. |
| Who is there | TLS with the applications' own certificates, and then a proof of the key | A shared secret for the agents is one more thing to hand out |
| Who commits | Each end asks its own device, and goes back to the key before if no session comes | A last acknowledgement can always be lost |
| Restarts | A record in `/run`, written before each load, on the clock that counts from boot | Stopping at each start interrupts the tunnel. Trusting the device lets a crash loop keep a key for ever. |
| A WireGuard handshake | The master removes and adds its peer in one call | Waiting for the next takes up to 120 s, and needs traffic. It would lose no packet. |
| Which PPK a session has | A connection for each key, named after it | `ppk: yes` does not say which |
| Nothing in clear | strongSwan's own drop policy, and [an nftables table](../bugs/K180.md) that outlives it | A blackhole route breaks a tunnel whose subnets hold the far gateway |
| strongSwan's protocol | 200 lines of our own | By its source, `rsvici` 0.1.5 spins once the socket closes, and wipes no key |
| Python | PyO3 on the Rust client. A call ends by writing to a pipe. | Calling Python from Rust's threads needs care at the interpreter's exit, and twice the bindings for asyncio. |

## 500 IPsec tunnels between two hosts, every 10 s

`crates/tunnel/tests/many.sh DIR ipsec 500`, with both sites and the key network on four cores of a busy machine. Each row adds to the one before.

| Step | Result |
|---|---|
| Four calls to strongSwan at a time | Over 2,000 failures: its queue for callers is short, and a full one fails a connection that may not block |
| Wait for room there, and rest between listings for as long as one takes | A third of the rounds found no session. It ignores an address with five unfinished handshakes. |
| Four rounds at a time | 9 keys a second. It demands cookies from three, and the initiator dropped some replies that followed one at once, which left five unfinished for 30 s. |
| Two at a time | 14 a second, and no failed handshake |
| The slave answers before it looks at its device | 20 a second. Tunnels that timed out in the queue lost their place, so 86 stopped while others rekeyed. |
| A queue with no timeout, before the round; 16 rounds, but two handshakes | 40 to 45 a second, with no failure, and 3 ms of the agent's CPU for each |

500 WireGuard tunnels, to 500 `wireguard-go` processes, kept the 10 s at the first try.

## Tried by hand

On both devices, unless it names one: a restart or loss of the key at either end (a new key within 3 s); two children, with strongSwan's own rekeys every 3 and 4 s;
`swanctl --load-all`; a key's expiry with the other agent dead and the wire cut. With the guard unloaded and no session, packets did leave in clear, so the guard is what stops them.
They also left while strongSwan was dead, until the gateway had a blackhole route.

## Finer rules

[The manual](../../docs/tunnels.md) of release 0.5.0 leaves these out.

In [`many.sh`](../../crates/tunnel/tests/many.sh), with both sites and the key network on four cores, one agent rekeyed 500 WireGuard tunnels every 10 s in about 40 MB. With 500 IPsec tunnels to one peer, strongSwan needed 12 to 16 s.
