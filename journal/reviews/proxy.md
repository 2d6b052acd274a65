# The proxy and the Java client

A model that wrote none of it read [the format](../../crates/proxy/FORMAT.md), most of `crates/proxy/src` and Java's `Machine` and `Client`, at `88c02e29`. It then ran them against a real network with standbys, on a busy host.
It found no loss and no wrong answer, and one way for a peer to shut out others: [S1980](../bugs/S1980.md), which is open.

## By reading

- The records' code matches the format. A `Direction` cannot be copied, and its number goes on through every change of key, so no nonce repeats. The header is associated data. Each key depends on the TLS exporter and the side.
- No target is called before a record has opened. Sessions are kept by the peer's certified name, so one peer cannot use another's.
- Only an `end` record lifts the zero linger. One task has both directions, so a reset that a write has consumed is noted before the next read could take it for a close.
- The linger is set just after `accept` or `connect`. A proxy that is killed between the two would give its application an orderly close with no bytes. This was not staged.
- A 65th session is refused if all 64 have connections. The manual states that limit. This was not run.

## By running

Each was run once.

| Trial | Result |
|---|---|
| 4,003 connections, on which either side sends 0 to 70,000 bytes and then closes, resets, or resets with bytes unread | All 1,306 closes arrived whole and in order. All 2,697 resets arrived as resets, 29 of them after only a first part of the bytes. |
| The called proxy is stopped past `max_age_s`, and both ends reload with another age | The connection lived, and its waiting bytes came |
| A file with a BOM and CRLF, and one with no last newline | Both run |
| A `pkcs11:` key in SoftHSM2 at the caller | It carries a connection |
| The caller is killed and started 80 times within 30 s, which passes the limit of 64 sessions | Each run carried a connection |
| One peer fills the room | Another is shut out: S1980 |
| Java: four threads are interrupted at random for 15 s, and the slave's active machine is killed | 1,426 issues and 2,321 collections were interrupted. All 1,375 keys that the master got were collected, and were equal. |

## Not done

`crates/exchange` was not read: it is the tunnel agent's exchange, moved. No record was altered on the wire beyond what the proxy's own tests do. Memory was not examined for erased keys.
