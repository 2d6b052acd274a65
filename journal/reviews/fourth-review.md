# A fourth review

A model that wrote none of the code read every changed check and test from `4816927` to `bccf5ce`, and three earlier changes to the load. It also read the product's changes since `1c5170d`
beside [the protocol](../../docs/protocol.md) and [the takeover rules](../../docs/takeover.md). It read routing only for safety, and scripted none of its findings in the code. Runs were on a busy 32-core machine.

A **looser** check passes something that it used to fail. It is **justified** if the old one demanded more than the product promises.

## Changed checks

| Commit | Change | Verdict |
|---|---|---|
| `e8b584b` | The judge fails starved pairs, and caps the 5 s after a shortage | Stricter |
| | It seeks further shortages after fair cuts, and a lull takes back no allowance | Looser, justified: an exactly fair router failed. [See below](#the-judge). |
| `86f4708` | A paused process gets only each machine's newest 256 connections | A lighter world, justified. A real one finishes no handshake, so gets even less. |
| `901ad41`, `2f1eb2d` | A lost or leftover key is excused only on the evidence of both disks | Stricter, although the second commit gives a little back. No planted bug tests these. |
| `901ad41` | `not-durable` took any bytes under the key's ID | **Looser without cause. Restored** in `346ea1a`. |
| `901ad41`, `832e4cd` | A second copy, or a copy of an emptied disk, counts as a start from a stale disk | Looser, justified. It is broader than it needs to be: where there is a standby, every second copy counts as empty. |
| `17cf17e`, `65ee9be`, `e884704` | Failed calls, waiting calls, and keys read just before a crash can crowd out an unread key | Looser three times, and wider than the promise until `f3e2dd7` [stated the rule](../../docs/api.md#lost-replies). So the promise moved to meet the node. A fourth exception should replace the rule. |
| `346ea1a`, `f3e2dd7` | Half of unread replies now go to a caller that has closed | Stricter. At first the checker took those as signs of moving on, and would have excused the bug that they are there for. |
| `a17092d` | While a second copy runs, stored keys may count against the quota again | Looser, justified. It excuses only a refusal. |
| `9cf0ecc` | The drill no longer leaves out a second after each loss | Stricter. Some seeds now fail. |
| | A simulated slave asks the other machine after 20 ms, not 50 | Follows the real client. That one waits longer without a spare connection, or after a slow answer. |
| `1ccdcdd` | A new test's limit on longer paths went from 1% to 3% | Looser than its first version, but it hides no failure: the figure is 0.8% at `832e4cd` |
| `010dc38` | The test of a restored key's second copy has busy links | Stricter, with the same second |
| `eff5fdb` | A new test lets a stopped pair use 10 kB, where its draft allowed none | Justified: one request's stock is kept by design |
| `32813e3` | `bench reconnect` counts hangs again, and `storm` is new | Stricter |
| `e28d6a9`, `15928aa` | The audit sweeps for missing keys, and has five more probes | Stricter. A key that only the sweep gets still fails the run. |
| `3b3c811` | A unit test takes a range for the longest nap | Follows the code |
| `0a5644e` | Tests moved into two programs | Unchanged |

No other test changed its timing, workload or seed.

### The load

| Commit | Change | Verdict |
|---|---|---|
| `499769b` | `--pin` holds from a node's start | Justified, since a node chooses its threads by its cores. The release's capacity was measured the other way. |
| `4a1f06e` | Slaves with no spare connection share news, and make fewer second tries | An easier load: slow calls fell from 8% to 1.4%. Only callers in one process can do that, so it is no gain of the server's. |
| `1100e46`, `3b3c811` | `--crowded` nodes nap, and yield to the load generator | A real option, with no check changed. Figures that use it must say so. |

### The judge

The usual router passes `simulate shortage`. Five of seven bad settings of `--tune` fail it: those that hoard key, starve a pair or recover late. The other two refuse about as many as the usual
one, and leave the worst pair 81% and 56% of its share, where half is owed. So no router got past the stated rules.

But the tenth that a router may lose is allowed at each bottleneck, and more of those are now found. These networks have 30 nodes, 900 pairs, a supply of 0.6 and seed 7, and ran for 240 s.
Both judges read the same histories with `keybraid check`, and again with up to half of the served rekeys turned into refusals.

| Shape | Misses of the real router, before | After | Most refusals that were shed, before | After |
|---|---|---|---|---|
| Mesh | 4,587 | 2,362 | 64,232 | 75,947 |
| Grid | 9,480 | 3,655 | 68,385 | 79,238 |
| Hub | 1,792 | 1,372 | 66,995 | 70,772 |
| Cities | 4,098 | 498 | 76,671 | 80,504 |

That leaves about 84% to 88% of what fair shares would serve, from about 90%. **Counts of misses in an overload cannot be compared across `e8b584b`.**

## Findings in the code

None lets key be used twice, or lost, in the failures that the [threat model](../../docs/threat-model.md) covers.

| Commit | Finding | State |
|---|---|---|
| `cb2e83e` | A standby that took over thawed key once half of its witnesses had answered. Of 2 or 4, those can all have missed the last stamp. It also took a second copy and a restored neighbour to use key twice. | Fixed in `040b8d7`, which asks for a majority. No test has that sequence. |
| `dc551b4` | A reply to a caller that had gone counted as moving on, if the standby's session ended meanwhile | Fixed in `346ea1a` |
| `9cf0ecc` | An active machine could be sure of its role for longer than its standby now waits | Shortened in `040b8d7` |
| `b05fde9` | A voter never forgets a later incarnation. After a clock has run ahead and the disks are restored, a machine that loses its standby is called replaced, and is out for about 300 ms. | Since fixed, as [S14](../bugs/S14.md) |
| `32813e3` | A caller whose handshake has had no turn in 500 ms is closed, which is neither within 200 ms nor explicit. On a busy host that can follow a blackout, as the audit found. | Open |
| `0e51c00` | A refusal can wait up to 150 ms after a relay was slow to answer | Open, and the price of riding out its takeover |

No fault was found in `705e208`, `6f125e7`, or the door's turns and its handing over of sockets.

## Beside the release

Each new field is last in its message, and each new kind last in its enum. No stored record changed.

`7c3bf81` set up two sites with standbys and three relays, and ran them under 60 pairs. One relay and one machine at each site were upgraded, each of the sites' four machines was paused and then killed, and the rest were upgraded.
In two runs, the later with a build from about `d2f4c30`, all 6,000 rekeys were served in time.
