# The load generator

It must play 6,000 TLS identities on the same 2 cores as the cluster, and must not blame the cluster for its own
faults.

## Cost

Each pair is one task, which stays on one thread and writes each request in one piece. Results go to a list that the
checker takes every 50 ms, so that recording a rekey wakes no thread. At 3,000 rekeys/s on 2 cores, the generator
and the checker together took 0.21 cores. The generator's thread had 0.17 of that, and `writev` was its largest
cost. Its timer has a grain of 1 ms, which adds about 1 ms to the median wait. That is left in the figures, and
reported beside them.

## Deadlines

At first a call was dropped at its rekey's deadline, 1 s after it was due. At 50,000 rekeys/s, pairs that had fallen
a second behind then hung up on almost every call, and a new handshake followed each: 236,998 of 300,000 calls went
unanswered while the nodes used only 1.5 cores. The generator was measuring itself. Now each call has a full second,
and a rekey whose second is already over fails without a call.

A `dec_keys` call is never dropped, since its reply may be the only one that holds the key. Keys that a slave still
owes are retried over one connection for each pair, so a node that returns is not met by a handshake for each key.

## A shared machine

The same `steady` drill missed 6.3% of its rekeys while builds shared its cores, and none a few minutes later. So the
report gives the generator's own lag, the cores that other work kept busy, and the time that a sync took. None of
these excuses a miss.

## Fault scenarios on real processes

Both ran in full on 8 cores of a shared machine, through the proxy, with every byte of pad checked.

| Scenario | Commit | Rekeys | Missed | Violations | Notes |
|---|---|---|---|---|---|
| `crashes` | `89e6c2a` | 1,260,000 | 0 | 0 | 12,498 excused. Restarted nodes served within 0.17 s. The longest wait was 188 ms, as a node returned with an empty disk. |
| `tampering` | `149bb1a` | 1,260,000 | 0 | 0 | Each alarm named its link within 3.1 s, and each link was back in use within 4.9 s of its fault's end. |

## What the shared machine could not settle

Other work kept over 20 of its 32 cores busy, and could not be kept off the cores under test.

| Case | Commit | Result |
|---|---|---|
| A handshake for every call, 8 cores | `fafab8d` | Saturated: 19,332 of 60,000 rekeys missed. |
| The same, 16 cores | `2759957` | No miss in 10 s, longest wait 118 ms. The nodes took 4.6 cores and the generator 3.4. |
| `steady` for 24 s, 2 cores | `2759957` | No miss, longest wait 93 ms, 1.45 cores used. |
| `demo`, 2 cores | `2759957` | Two runs missed 395 and 13,676 of 180,000, with 1.6 cores used. In the second, a profile showed other programs on those cores. |
| 50,000 rekeys/s, 4 cores for each end | `2759957` | Not sustained: 735,148 of 750,000 missed, while the busiest node got only 1.35 cores. In earlier runs its threads waited for a core as long as they ran. |
