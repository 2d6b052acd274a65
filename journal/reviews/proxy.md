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

## Under libFuzzer

Another model ran three targets on `7e4419a4`, for three minutes each. None crashed, timed out or broke an assertion.

| Target | Inputs | Edges covered |
|---|---|---|
| `proxy_config` | 3,889,661 | 3,026 |
| `proxy_records` | 13,231,020 | 167 |
| `tunnel_message`, which is the key exchange's | 19,534,814 | 1,731 |

`proxy_records` found no new edge after its first minute. The other two were still finding some in their second half, so a longer run may find more.

There was no sanitizer, as in `run.sh`. Debug assertions were on. `run.sh` itself was not run, since its program links the whole workspace and was too slow to build on the busy host.
Instead `proxy.rs` and `tunnel.rs` of `crates/lab/fuzzing` were compiled unchanged into a smaller program, with `cargo fuzz`'s coverage flags and the libraries that it had built.

## Beside stunnel

One run of `crates/proxy/tests/timing.sh` on `7e4419a4`, a release build with 16 codegen units, beside stunnel 5.68. It had 8 cores of an AMD EPYC virtual machine on which CI was running: the load rose from 43 to 123 on its 32 cores.
Each cell has the three rounds of 3 s, in order.

| | Direct | stunnel | Proxy |
|---|---|---|---|
| One connection, MB/s | 1,844; 1,552; 1,748 | 498; 477; 512 | 760; 877; 767 |
| 1,000 connections, MB/s | 4,455; 10,003; 9,824 | 1,613; 1,887; 2,009 | 2,632; 2,724; 2,527 |
| Median round trip, µs | 22; 21; 20 | 94; 93; 103 | 71; 86; 175 |
| 99th percentile, µs | 55; 76; 98 | 239; 3,091; 4,269 | 250; 1,025; 4,352 |
| Longest, µs | 938; 6,916; 7,946 | 7,500; 9,253; 10,591 | 8,597; 8,419; 10,404 |

- On one connection the proxy carries 1.5 to 1.8 times as much as stunnel.
- It adds 49, 65 and 155 µs to the median round trip, which is under the 0.2 ms asked for. At the 99th percentile it adds up to 4.3 ms on this host, as stunnel does.
- Over 1,000 connections it carries 1.3 to 1.6 times as much. The aim of twice is missed.
- It used 102 keys in 100 s, and never paused.
