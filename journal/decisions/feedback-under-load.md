# Why a busy network stayed overloaded

## The problem

After 0.4.0, `drill takeovers --standbys` on 12 cores missed from 11 to 103,043 of its 135,000 rekeys, and calls hung, sometimes [before any fault](../measurements/first-redesigns-after-0.4.0.md).
The new shedding and the pacing of handshakes were suspected. **That guess was wrong.**

## The loop

`perf` by thread and by second, beside the nodes' logs, showed one collapse whole. It began as the third machine was killed, and within 0.4 s standbys all over the network were losing their sessions, over 100 times a second.

1. The cores fill for a moment, as when a machine restarts and shakes hands with 107 others.
2. The drill's proxy carries every packet, and its generator makes every call. Each of their threads gets only the share of one node. The proxy also did its handshakes on the threads that carry packets.
3. So heartbeats are 50 ms late at many sites at once. To each machine that is a bad line, which [earns no patience](pulse.md). It calls the roll, of up to 29 peers, and ends its session.
4. The standby is dropped, and is sent a copy of the disk. It gave up on that after 50 ms too, although it could not have taken over, and so began again.
5. Each time that it became a standby, it shook hands twice and compared over a minute of the audit trail.
6. All of that passes through the proxy.

| Cores, by thread | Calm | Collapsed |
|---|---|---|
| Engines and connections | 6.5 | 7.5 |
| Proxy | 1.1 | 1.3 |
| Handshakes | Under 0.1 | 0.6 |
| Reading trails, and other blocking work | 0.2 | 0.6 |
| Disks | 0.7 | 0.3 |

Steps 3 to 5 are the product's, and a congested network would set them off too. Step 2 is the drill's, and so were most of its hung calls: a call that the generator had no core to read counts against the node.

## What each change gains

`drill takeovers --standbys --seed 8801 --head-start 15 --duration 22` on **10** cores, so that it fails every time, with files in memory. One release build had [a switch](../unfinished/feedback-switches.patch) for each row, on `0535d083`.
Three drills ran at once on an otherwise idle 32-core machine, which waited 0.5 to 1.5 s for its host in each round. Each cell has both runs.

| Change | Missed, of 66,000 | Hung calls | Times that a machine became a standby |
|---|---|---|---|
| None | 56,015; 62,593 | 10,209; 7,058 | 2,151; 1,281 |
| No pacing of handshakes, and no queue beyond the line | 60,220; 62,065 | 6,585; 2,059 | 1,609; 1,823 |
| The patience from before the pulse | 65,562; 30,328 | 14,409; 724 | 1,619; 724 |
| Roll calls of the voters only | 62,234; 62,781 | 14,358; 6,763 | 1,354; 1,445 |
| **The product alone:** steps 4 and 5 | 37,071; 743 | 4,401; 0 | 1,001; 563 |
| The proxy shakes hands on other threads | 6,561; 46,973 | 907; 5,165 | 835; 623 |
| The product, and that | 45,865; 23,947 | 719; 2,798 | 487; 350 |
| **The drill alone:** nodes at niceness 10 | 23,390; 1,233 | 0; 0 | 886; 771 |
| **All of those three** | 1,927; 3,401 | 0; 0 | 148; 79 |

A run with no needless change has 53 in the last column. So the niceness ends the hangs, and is no gain of the product's. The product's part halves the lost sessions alone, and with the drill's cuts them by nine tenths. Two runs do not show what it saves in misses.
Steps 4 and 5 were not timed apart, nor both of the drill's changes without them.

## What was kept

| Change | Detail |
|---|---|
| A standby that no view names waits 300 ms longer, and calls no roll | Nor does an active machine that is alone. The table's build waited a second. It asks the voters, since a view may have named it unheard, and leaves at once if its partner says that it leads nobody. Without that, a standby that woke from a pause rejoined 350 ms late. |
| Trails are compared after a pause that doubles with each quick change of role, up to 4 s | The table's build always waited 3 s, which would delay cover after every hand-over. A steady site also keeps one connection for this, where it shook hands twice in 10 s. |
| The proxy shakes hands on threads of its own | |
| With over four machines to a core, a drill runs them at niceness 10 | Its load, faults and judge are as they were. |

[On 12 cores and a disk](../measurements/takeovers-after-the-loop.md) the drill then missed 40 and 486, and 20,297 on a starved host.

## One machine at every site

Killing all 48 active machines takes the drill about a second, since it asks each site which that is. So these were not quite at once. On a host that was busy with builds, in the dev profile, it missed 5,681 of 48,000 on 12 cores, and 74 and 503 on 16. No call hung, and there were just 48 takeovers.

Those took about 9 core-seconds more than calm ones, or 190 ms each, of which 50 are the proxy's. No function has over 4% of that. The slowest calls spent 75 to 195 ms waiting for key, and 10 to 100 for a peer.
So the cost is in filling a new run's empty stocks, and 48 runs cannot do that in 200 ms on 16 shared cores. [Pledging near stocks](takeover-with-a-backlog.md#what-was-not-built) to the heir is the design to try.
