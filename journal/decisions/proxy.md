# A proxy for TCP streams

**Problem.** In a trial of 0.4.0, a model that put PostgreSQL under Keybraid's keys without root had to write 212 lines of cryptography and failover, and its proxy spent a key a second for each connection.

## The design

| Question | Chosen | What lost, and why |
|---|---|---|
| How keys are agreed | The tunnel agent's state machine, moved to `exchange`, with a ring of keys as its device | A shorter exchange of its own would save two messages a key, and be a second protocol to review |
| One TLS connection for each stream, or one for each pair | For each stream | Sharing one saves a handshake, but needs windows of its own, and one lost packet or connection then stalls or ends every stream. Not built. |
| Two layers of AES, or a key mixed into TLS | Two | rustls has no way to mix a secret into a key update. Its extracted secrets with a record layer of our own would no longer be "never weaker than TLS". Both layers together take 18% of the CPU. |
| What makes a nonce unique | TLS's exporter as the salt, and a count | Random values in a greeting are as unique, but someone with forged certificates could then pass records on. A stored count would need a disk. |
| Which old keys a receiver keeps | Each connection holds the last that it met, and so all later ones. A quiet sender moves on every 5 s. | A fixed count or time loses any connection whose reader stalls for longer |
| When the caller sends data | After the other end's `accept` | Sending at once saves a round trip, but a restarted proxy lacks the caller's key, and bytes that were sent cannot be tried again |
| How a cut looks | Every socket is set to reset from the start, and only an `end` record undoes that | Resetting on errors alone gives an orderly close when the process is killed |

Three things were wrong or nearly so:

- Linux reports a reset once. If a write is told, the next read returns 0, which would have become a sealed `end`. The test of it fails without the flag.
- A paused connection with a record in hand watched only for a key. If the other proxy then restarted, its session never got one, and it stayed for ever. It now watches for a reset too.
- The example first took one pause for a lasting shortage. A node with cut links still gave a key a second after the pause began, and traffic rightly went on.

## Speed

All runs are of `crates/proxy/tests/timing.sh` or its variants, on 8 cores of a shared AMD EPYC virtual machine with a load of 60 to 170 on its 32. The program was built with `opt-level = 2` and 16 codegen units, and stunnel is Debian 12's. Both ends and the applications share the 8 cores. Each cell has three runs, taken in turn with the other rows.

The guess was that two layers of AES would be the cost. In the first profile they took 15% of the CPU, and the kernel 74%, of which nearly half was waking threads.

| Each row adds to the last | One connection (MB/s) | 1,000 (MB/s) | Sleeps in 2 s, on one connection |
|---|---|---|---|
| stunnel | 395; 398; 486 | 989; 1,091; 1,125 | |
| Tokio's work-stealing threads, one record for each read | 484; 489; 539 | 1,509; 1,569; 1,658 | 25,000 to 29,000 |
| A connection stays on one thread | 605; 611; 670 | 1,551; 1,622; 1,725 | 600 to 1,400 |
| Four records for each system call | 629; 681; 745 | 1,861; 1,953; 2,058 | 700 to 1,400 |
| `TCP_NOTSENT_LOWAT` of 128 KiB | 608; 611; 716 | 1,956; 2,081; 2,243 | 1,500 to 2,000 |
| Eight records, and 512 KiB | 679; 682; 772 | 1,935; 2,213; 2,255 | 900 to 2,100 |

**Chosen:** four records and 256 KiB. Eight gain about 5%, within the noise, and double what a stalled connection holds.
A connection goes to the thread that has fewest, so with more connections than cores two busy ones can share a thread while another idles. That was not measured.

The code as it landed, on a quieter quarter of an hour:

| | Direct | stunnel | Proxy |
|---|---|---|---|
| One connection (MB/s) | 1,527; 1,772; 1,582 | 463; 466; 454 | 731; 807; 680 |
| 1,000 (MB/s) | 5,815; 10,336; 10,931 | 1,676; 1,926; 1,876 | 2,672; 2,817; 2,762 |
| Opening those (ms) | 80; 56; 74 | 1,428; 947; 653 | 211; 145; 148 |
| Median round trip (µs) | 22; 51; 87 | 200; 269; 250 | 110; 275; 268 |
| Its 99th percentile | 328; 144; 193 | 4,533; 5,656; 5,068 | 4,197; 6,063; 5,548 |

So 1,000 connections get 1.5 times stunnel's rate here, and got 1.9 times on the busier host. The aim was twice.
A round trip gains 88, 224 and 181 µs, against an aim of 200. An earlier run, before any of the changes above, gave 299 to 344.

**Roofline.** A byte crosses loopback three times, where a direct one crosses once. So 8 cores could carry a third of 10,900 MB/s, or 3,600, with no cryptography at all, which is just under twice stunnel's rate.
With 1,000 connections the kernel now has 66% of the proxies' CPU, of which 18 points clear new pages, and AES has 18%. Copies in rustls and all else have 16%, so at most a fifth more is to be had while the bytes pass through sockets.
A round trip has four more wake-ups than a direct one's two, so it cannot gain less than twice the direct time: 44, 102 and 174 µs in those runs. Only polling without sleep would avoid that, at the price of a core.

**3,000 pairs** (`many.sh`, each with its own identity, and 8,000 uneven round trips a second in all): every pair had a key 3 and 5 s after the start, in two runs, and no rekey failed in 20 s. Each proxy used 1.3 to 1.4 cores.
The caller took 364 MB and the called end 244, or 491 and 347 once memory was locked. The median round trip was 0.65 ms, and 2.0 on the busier host.
