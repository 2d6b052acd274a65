# Far, slow and lossy lines in the laboratory

**The problem.** S77 to S81 were found on real sockets behind a shaping switch. The simulator could show none: a message's size cost nothing, a lost one simply vanished, and a turn took no time.

## Lines

| Option | Verdict |
|---|---|
| Drop messages, as `--loss` does | TCP never does that. It stalls everything behind the gap. |
| Add 200 ms to a lost message | Not built. It would hide that a later packet brings the resend forward, which is the obvious remedy. |
| One unbounded queue for a line | Not built. One 5 MB message would hold up every other connection for 4 s, where TCP shares the line. |
| The kernel's shaping, in `drill` | It needs namespaces, and does nothing for the simulator. |
| **A small TCP, packet by packet** | Chosen. One model serves the simulator and the drill's proxy. |

On a 20 ms round trip a lost message arrives after 230 ms, or after 35 if another follows 5 ms behind. Perfect routes bypass the model, and it has its own random stream, so older seeds keep their runs.
The first version timed a round trip by every packet that an acknowledgement settled. At 50% loss the estimate grew without bound, which a property test caught.

It has no tail-loss probe, delayed acknowledgements or pacing, and has not been compared with a kernel's TCP. In a drill the nodes' sockets end at the proxy, so their limit on unacknowledged data does not feel the loss.

## Long turns

Real times of single turns, on a busy machine:

| Turn | Time |
|---|---|
| Sending 2.4 MB again | 7 ms |
| Receiving it | 17 ms |
| Listing a ledger of about 100,000 keys, 4.6 MB | 100 to 150 ms |
| Starting that node on its standby, with 308 bytes of output | 166 ms |

A first charge of 25 ns a byte fitted the third row, and overcharged the first eightfold. It failed a scripted test and five seeds, all but the test on late answers. The charge is now 5 ns sent and 10 received, which fits the first two rows
and undercharges the others. `--timed-turns` sees those, at the price of repeatability. In the fault search only the seeds with lines are charged, so the others keep their runs; they were not tried at the lower charge.

## The first search

Of 1,000 seeds with lines, 98 failed and none broke a promise of safety. In each a pair never got keys again: 94 had a standing round trip of 150 ms, and 4 of 60 ms.
