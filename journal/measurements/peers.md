# Beside pqkd-relay

`Quantum-Blockchains/pqkd-relay` at `a5527cc` is an open-source one-time-pad relay. It sends a full copy of each key
over each of two paths when the key is asked for. It has no disk and does not authenticate its messages. The aim
was twice its throughput and half its single-client wait. Keybraid met both, over 2 hops and over 4: at
`67ac28d` on a quiet machine, and earlier at `fafab8d` on a busy one.

## `67ac28d`, on a quiet machine

The machine was a 32-core AMD EPYC virtual machine (family 26) with ext4 on a virtual disk, and ran nothing else.
Each cell is the median of three runs, with their range. In 11.5 million rekeys through Keybraid and 3.4 million
through pqkd-relay, none failed, the two ends never differed, and no ID or key came twice in a run.

| | Keybraid | pqkd-relay | Ratio of medians |
|---|---|---|---|
| 2 hops, 256 clients, rekeys/s | 134,040 (122,339 to 147,303) | 22,265 (21,634 to 22,635) | 6.0 |
| 2 hops, 64 clients, rekeys/s | 100,600 (99,864 to 101,273) | 24,202 (23,586 to 26,398) | 4.2 |
| 2 hops, 64 clients, p99 wait (ms) | 1.80 (1.78 to 1.93) | 3.60 (3.28 to 3.68) | 0.50 |
| 2 hops, one client, p50 wait (ms) | 0.147 (0.146 to 0.149) | 0.771 (0.708 to 0.849) | 0.19 |
| 2 hops, 256 clients, cores used by all nodes | 6.8 (6.6 to 6.8) | 9.8 (9.3 to 10.4) | |
| 4 hops, 256 clients, rekeys/s | 133,465 (125,932 to 139,466) | 7,079 (7,053 to 7,525) | 18.9 |
| 4 hops, 64 clients, rekeys/s | 101,130 (99,237 to 101,814) | 6,257 (6,021 to 6,460) | 16.2 |
| 4 hops, 64 clients, p99 wait (ms) | 1.87 (1.86 to 1.97) | 15.7 (15.2 to 16.1) | 0.12 |
| 4 hops, one client, p50 wait (ms) | 0.140 (0.139 to 0.148) | 1.44 (1.34 to 1.51) | 0.10 |
| 4 hops, 256 clients, cores used by all nodes | 6.9 (6.8 to 6.9) | 6.6 (6.4 to 6.7) | |

pqkd-relay filled the 4 cores that its relays shared, so that layout holds it back, most of all over 4 hops. Each
round therefore also ran it with 256 clients on freer layouts. Keybraid's figures stay those above, on 15 cores.

| pqkd-relay's nodes and link device | Hops | Rekeys/s | Keybraid's ratio |
|---|---|---|---|
| Share the same 15 cores freely | 2 | 22,715 (22,033 to 23,320) | 5.9 |
| | 4 | 12,390 (12,057 to 12,807) | 10.8 |
| Share 27 cores | 2 | 33,301 (32,589 to 33,572) | 4.0 |
| | 4 | 17,754 (17,161 to 18,015) | 7.5 |

The [method](#method) was that of the earlier run, with these differences:

- The client and the stand-in link device were written anew, so the two runs' figures should not be compared.
- pqkd-relay had link-time optimisation, code for this CPU, and mimalloc. In short trials on the machine while it
  was busy, mimalloc was about as fast as jemalloc, and faster than the system's allocator. Only the nodes on its
  two paths ran.
- Its thread counts were chosen from the same trials, separately for each load. On the fixed layout it had 4 threads
  at each end and 2 at each relay for throughput, and 1 everywhere for the single client.

Keybraid's short wait needs a free core. In a rehearsal with an earlier build, other work filled all 20 cores in
use. One client's median wait was then 7.4 ms over 2 hops and 8.0 ms over 4, against pqkd-relay's 0.9 and 2.7 ms, in
one short run each. The likely cause, which was not tested, is that `keybraid up` runs nodes under `SCHED_BATCH`, so
that a node that wakes waits for its turn.

## `fafab8d`, on a busy machine

Each cell is the median of three runs, with their range. No rekey failed in any run.

| | Keybraid | pqkd-relay | Ratio of medians |
|---|---|---|---|
| 2 hops, 256 clients, rekeys/s | 40,449 (34,385 to 43,295) | 8,281 (6,457 to 9,252) | 4.9 |
| 2 hops, 64 clients, rekeys/s | 36,457 (29,214 to 38,338) | 7,517 (5,302 to 7,942) | 4.8 |
| 2 hops, 64 clients, p99 wait (ms) | 8.1 (7.9 to 14.3) | 23.0 (21.7 to 28.7) | 0.35 |
| 2 hops, one client, p50 wait (ms) | 0.133 (0.123 to 0.148) | 1.02 (0.88 to 1.11) | 0.13 |
| 2 hops, 256 clients, cores used by all nodes | 2.7 (2.5 to 3.6) | 4.1 (4.0 to 5.9) | |
| 4 hops, 256 clients, rekeys/s | 34,568 (34,280 to 36,734) | 4,421 (4,256 to 4,735) | 7.8 |
| 4 hops, 64 clients, rekeys/s | 37,171 (30,819 to 38,450) | 3,862 (3,055 to 3,948) | 9.6 |
| 4 hops, 64 clients, p99 wait (ms) | 10.5 (8.1 to 11.3) | 34.1 (31.7 to 42.3) | 0.31 |
| 4 hops, one client, p50 wait (ms) | 0.141 (0.137 to 0.142) | 2.23 (2.05 to 2.40) | 0.06 |
| 4 hops, 256 clients, cores used by all nodes | 2.4 (2.2 to 2.8) | 5.5 (5.5 to 5.6) | |

The machine was a shared 32-core AMD EPYC virtual machine. Other work kept 19 to 30 cores busy throughout, the cores
under test among them, so both sides are below their best and only the ratios should be relied on. In a lone
earlier run, with 11 to 15 other cores busy, pqkd-relay reached 15,269 rekeys/s over 2 hops and 5,079 over 4.

Keybraid's figures hardly depend on the number of hops, because it relays key ahead of need and in bulk.
pqkd-relay makes several HTTP calls on every hop for every key.

### Method

- Both ran on loopback, in turn, three times: Keybraid and then pqkd-relay over 2 hops, then both over 4. Each end
  node had 4 cores, the relays shared 4, the link devices had 3 and the client had 5.
- One client program drove both, in a closed loop over keep-alive connections: a GET of `enc_keys` for one 256-bit
  key, then a GET of `dec_keys`. It warmed up for 3 s and measured for 5 s. It checked that both ends got the same
  key, and that no ID or key came twice. `keybraid load` could not be that client, since it speaks only TLS.
- Keybraid ran under `keybraid up`, on a ring of 20 Mbit/s links, with mutual TLS everywhere and real syncs.
- pqkd-relay was a release build with logging off. Its only change was to listen on 127.0.0.1. It ran as a hypercube
  of dimension 2 or 4, between opposite corners, and its log showed that the two paths shared no relay.
- pqkd-relay has no TLS toward applications or other relays, so it used plain HTTP. So did its link device, a
  stateless stand-in that never runs out. Both favour it.
