# Mixed key sizes, and the cost of an Idempotency-Key

Keys are bound at both nodes ahead of need, and a pair's IDs must increase. So a pair that took one freshly bound key of another
size had passed every ready key. Release 0.1.0 then stopped binding ahead, and every call on that stock waited for a round trip and two syncs.

| Option | Outcome |
|---|---|
| Make a large key of several ready ones | Not built. The slave's node must learn the count from the ID, which has no bits to spare but the tag's. |
| Give the odd key a serial number in a gap, or resize a ready key | Not built. A node with an old disk takes a missing ID below its highest as finished, and would keep the old bytes of a resized one. |
| Bind only a few keys ahead, and discard those that are passed | Not built. By estimate it wastes 3 to 4% of that pair's link key, and syncs for nearly every key. |
| Keep each usual size ready, skip passed keys, and bind some again under new IDs | Kept. To recovery it is an ordinary bind, and it wastes no link key. Each issued key pays for at most two renumbered ahead of need. |

The odd request, and the one after it, still wait for a bind.

## Figures

A ring of four nodes with 20 Mbit/s links, 4 cores for each end node, on a quiet 32-core EPYC virtual machine whose syncs take about
0.45 ms. Each figure is the median wait in ms: the middle and the range of three runs of 5 s, alternating with 0.1.0, whose load
generator was patched to send the same requests.

| Load | 0.1.0 | Now |
|---|---|---|
| One client in a closed loop | 0.34 (0.33 to 0.37) | 0.37 (0.31 to 0.38) |
| The same, with 512 bits in 1% of its calls | 0.88 (0.81 to 0.88) | 0.35 (0.34 to 0.36) |
| The same, with an `Idempotency-Key` | 0.66 (0.60 to 0.70) | 0.74 (0.62 to 0.74) |
| Two clients in a closed loop | 0.36 (0.35 to 0.38) | 0.37 (0.36 to 0.37) |
| The same, one of them with 512 bits | 0.94 (0.86 to 0.96) | 0.37 (0.36 to 0.38) |
| Four pairs at 100 Hz | 1.56 (1.55 to 1.83) | 1.71 (1.59 to 1.75) |
| The same, two of them with 512 bits | 2.19 (2.04 to 2.56) | 1.65 (1.58 to 1.73) |
| The same, one with 512 bits in 1% of its calls | 2.27 (2.17 to 2.33) | 1.40 (1.32 to 1.87) |
| The same, with an `Idempotency-Key` | 2.36 (2.33 to 2.43) | 2.21 (2.10 to 2.29) |

On a schedule most of the wait is not the node's, which flatters every ratio, so the benchmark's cases are closed loops.
With two clients and one size, p99 rose from 1.8 to 3.1 ms and the rate fell by a tenth. Much else changed between the two
commits, and the cause has not been traced.

## An Idempotency-Key still doubles the wait

The aim was 1.5 times. Removing the two syncs that followed `dec_keys` gained nothing in a closed loop: they were never waited for.
What is left is one sync before the reply to `enc_keys`, and it is as long as the whole of a plain rekey.

A variant that starts that sync and replies without waiting took 0.39 ms (0.34 to 0.39), or 1.05 times. It differs by one line in
`Ledger::issue`. It was dropped because it is not exact: after a crash in that moment, a retry gets other keys than the first reply had.
A restarted node cannot tell a retry from a new request unless the token reached something durable first, so no exact design
avoids the wait. Writing without a sync, or telling the slave's node, would cover a crash but not a power cut, or not both nodes'.
