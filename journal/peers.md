# Beside pqkd-relay

`Quantum-Blockchains/pqkd-relay` at `a5527cc` is an open-source one-time-pad relay. It sends a full copy of each key
over each of two paths when the key is asked for. It has no disk and does not authenticate its messages. The aim
was twice its throughput and half its single-client wait. Keybraid at `fafab8d` met both, over 2 hops and over 4.

## Figures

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

## Method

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
