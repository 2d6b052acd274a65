# Where the time goes

## The question

With standbys and tokens, a rekey on Tidewater takes about 7 ms on one 32-core host, and takeovers there miss rekeys. That host's 108 processes share their cores and one disk with the
generator. How much of the wait, and which of the misses, are the product's? And what breaks first as the load rises?

Only separate machines can say. The smallest set that does has one for each of the 96 site machines and 12 relays, two for the link simulators, and eight for the applications.

## The table

Tidewater at full size, with standbys and tokens, on a release build of `bfc49af7`. It ran three times for 60 s. Semicolons part the runs, and rows without them are of the middle one.
Slashes part when half had finished, 90% and the last.

| | Measured | The limit |
|---|---|---|
| **The typical rekey** | **19.0; 22.9; 26.0 ms**, of which 1.1 is the generator's timer | **10.3; 11.3; 11.8 ms**, so it takes **1.7; 1.9; 2.1** times that |
| The slowest 1% | 92; 134; 108 ms | The slowest 1% of single bare exchanges take 15; 17; 19 |
| The longest | 462; 636; 494 ms | The longest bare exchange took 132; 171; 421 |
| Keys wrong, reused or lost, of 180,000 | 0; 0; 0 | |
| Rekeys missed | **177; 841; 159** | |
| **Phases** | | |
| Start, until a machine is ready and in step | 1.27 / 1.44 / 1.53 s | About 0.1 s, when it listens. It has a role at 0.6 s. The rest was not traced. |
| A whole rekey | 23 / 50 / 636 ms. The sites' medians are 23 / 27 / 39. | 11.3 ms |
| `enc_keys` waits for its commit | Mean 7.3 ms, and the slowest 1% over 20. The machines' means are 6.9 / 12 / 21. | An exchange and a sync: 4.6 ms, as a mean |
| `dec_keys` waits for its commit | Mean 4.9 ms, and the slowest 1% over 10. The machines' means are 4.3 / 10 / 17. | The same |
| Each call then waits for the standby's confirmation | Mean 3.0 ms, and the slowest 1% over 10 | None |
| A takeover after a kill, at each site in turn | 36 / 70 / 142 ms. The site's longest wait is 153 / 229 / 284. | About 7 ms: a reset, and a vote of two exchanges and two syncs |
| The killed machine's restart, until it is in step | 1.0 / 1.6 / 3.4 s | As for a start, and a copy of the records |
| **The mean rekey** | 23.9; 30.2; 32.3 ms | |
| Waiting for commits, here and at the standby and recorder | 12.1; 13.2; 16.4 | Of that, two syncs take 1.6; 1.7; 1.9. The rest is round trips. |
| Waiting for confirmations, or passing a call on | 5.8; 6.1; 7.3 | |
| On the applications' lines, with TLS | 4.7; 9.7; 7.3 | |
| Computing, and in queues | 0.3; 0.3; 0.3 | |
| **An active machine's two cores** | | |
| Computing, in the node's process | 6% / 11% / 13% | |
| Sending: the kernel, the tunnel and the probes | 12% / 19% / 21% | The probes and an idle tunnel take about 5% |
| Stolen | 4% / 14% / 41% | |
| Idle | 77% at the median | |
| On disk: time in syncs, beside those | 10% / 20% / 35% | |
| **Why the last were last** | A stalled machine. A bare sleep was late at one of its sites or its generator for **100% of the slowest 1%** in each run, and for 10%; 25%; 34% of typical rekeys. | |

**The machines wait, for round trips.** A rekey makes seven in a row, where four are needed. The tail follows the hosts: the slowest sites are those with the most CPU stolen, and seldom the busiest.

The first table, at `89a8fba2` on other machines, had 21.2 ms against 10.8, and 15 misses.

### How the limit was counted

Each of a rekey's two calls must reach the site, and must be on a second machine's disk before its reply. That is two exchanges and a sync, and the second call cannot begin until the first has ended.
So the limit is four bare exchanges and two bare syncs, each at its median in the same run: 2.23; 2.46; 2.59 ms, and 0.68; 0.71; 0.74.

Every machine times those about ten times a second, all through the run. An exchange is 300 bytes each way with its partner on a kept TLS connection, and a sync is `fdatasync` of 1 kB.
A bare UDP echo is 0.2 ms quicker. The probes are in Python, which makes the limit a little generous. A sum of medians is also below the median of the sum, which makes it a little strict.

### The machines

They were AMD EPYC virtual machines on shared hosts, with ext4 disks. A site's machines had two cores each, a relay one, and a generator four.
Their network is a tunnel that uses their cores, so **a round trip there is many times that of a real site's switch**. Speeds vary by machine and by minute.

[`apart`](apart/__main__.py) has the steps, and [`plots.py`](apart/plots.py) draws the manual's plots. Links had a head start of 30 s, or 40 from eight times the load. `keybraid check` read every history.
A history does not show the use of pad. The runs on this page cost 235 core-hours.

## Beside 0.4.0

They ran in turn on the same machines.

| | `bfc49af7` | 0.4.0 |
|---|---|---|
| Median, ms | 19.0; 22.9; 26.0 | 23.3; 23.3; 24.7 |
| p99, ms | 92; 134; 108 | 90; 107; 106 |
| Missed | 177; **841**; 159 | 61; 89; 266 |
| Needless takeovers | 4; 3; 3 | 0; 0; 4 |
| Nodes' cores | 10.5; 11.0; 11.2 | 10.9; 11.3; 11.5 |
| Stolen from the median site machine | 3.1%; 4.2%; 5.7% | 2.1%; 4.0%; 4.6% |
| Each site's active machine killed in turn, one run: missed | 211 | 1,165 |
| Of those, at that site within a second | 83 | 107 |

**There is no clear gain,** and the tail is no better. [The new order of commits](../decisions/commit-order.md) saves syncs, and here a sync is a third of a round trip.
In the run that missed 841, a generator's machine lost 46% of its CPU.

## More load

The links' rates rise with the load, and are then doubled. Pairs are multiplied too, and a tenth of the flows rekey three times as often as the rest. Each load ran once, for 30 s. No key was wrong, reused or lost.

| Rekeys a second | Pairs | Median, ms | p99, ms | Missed | Calls a second at the busiest site | Calls unanswered for 1 s |
|---|---|---|---|---|---|---|
| 6,000 | 6,000 | 21 | 115 | 0.31% | 930 | 0 |
| 12,000 | 12,000 | 26 | 156 | 0.50% | 1,800 | 0 |
| 24,000 | 18,000 | 29 | 239 | 2.9% | 3,900 | 0 |
| 36,000 | 24,000 | 42 | 304 | 10.5% | 6,500 | **60** |
| 48,000 | 24,000 | 68 | 582 | 21% | 8,700 | **4** |

**It breaks at the two busiest sites, from about 4,000 calls a second on two cores.** The node then has 0.7 cores, the network 0.8, and 0.3 are stolen. It refuses the excess as `overloaded`, and 38,000 rekeys a second are still served in time.
The longest call took 1.3 s. Most of the unanswered ones were at a site that had half of one machine's CPU stolen, and had just dropped its standby.

## Faults

Tidewater's own load unless stated, one run each. A killed or paused machine is back after 3 s. No key was wrong, reused or lost, and every acknowledged key was collected.

| Active machines | Until the standby is active, ms | Missed |
|---|---|---|
| 48 killed in turn | 36 / 70 / 142 | 211 |
| 48 paused in turn | 90 / 120 / 575 | 894 |
| All killed at once, three times | 64 / 95 / 141, but for three with no standby | 2,266 |
| All paused at once, three times | 100 / 169 / 236, but for one already replaced | 3,624 |
| All lose power at once, and peers get resets | Not timed | 483 |
| All lose power at once, and are silent | Not timed | 3,471, of which 2,193 at one site |
| Both machines of every site lose power, for 1 to 3 s | Not timed | About 9,400, and none from about 2 s after the last restart |
| At `89a8fba2`: the 8 busiest sites lose power in turn, half of them silently | Not timed | 118 |
| At `89a8fba2` and 12,000 a second: all killed at once | 100 / 184 / 223 | About 4,100 |
| The same, paused in turn | 98 / 143 / 250 | 10,543 of 360,000 |

When all fail at once, about 330 keys take one path each time, and are marked so. In the blackout, one call to a machine that had lost power waited 10 s, probably for the client's probe.

## The hard cases

| Case | Cause |
|---|---|
| **A takeover misses the rekeys that fall due in its first 100 ms,** at a busy site or at all at once | The vote takes 40 ms then. The heir has no bound keys, so each stock needs a session, a shipment and a bind before a call's own commit. At 2.5 to 5 ms a round trip, that passes the 190 ms deadline. The machines are mostly idle. |
| **A site loses its cover without a fault.** Three of 144 kills left a site down until the restart, 3.3 s later. | A stall had made its active machine drop the standby, within the half second before. A quiet run at `89a8fba2` did that 13 times, at two sites. |
| **A machine that is cut off and then loses power can take its site with it.** One of 48 was down for 7 s, until that machine was back. | It had asked the voters to let it serve alone, 0.2 s before its standby gave up on it. The cut did not reach every line at once, so they probably agreed. The standby must then [wait](../../docs/standbys.md#when-the-last-machine-is-behind). |
| **Applications stay with the standby,** which costs each call a round trip. 6% to 17% of calls were passed on in the table's runs, and 20% at 24,000 a second. | A client asks the machine that answered last, and that one answers well enough by passing calls on. Nothing tells the client which is active. |
| **After a pause, some calls wait 300 to 700 ms,** long after the takeover | Each pair finds the pause by its own silence. One that has just had a slow answer allows four times that. This is inferred from the client's code. |
| **At 2,500 calls a second, a paused hub refused over a third of them for 3.5 s** | Not traced. Its heir had idle CPU, and recovered at about the time that its partner woke. |
| **A pair that asks 29 times a second falls behind for good.** With such pairs, 24,000 a second missed 18%. | Its calls go one at a time, and a rekey takes longer than its period. The other runs above keep each pair to 5 a second. |

[A thousand nodes](continent.md#again-before-050) have hard cases of their own.

## What stands in the way of twice the limit

The typical rekey is at about twice the limit, and passes it on a noisy host. The slowest 1% are at nine to twelve times, and a takeover at five. None of these was built, so each gain is computed.

| In the way | The measurement | What might remove it |
|---|---|---|
| Two confirmations, each after its commit | 5.8 to 7.3 ms of the mean rekey, or 20% to 24% | If the standby's word that it has stored a commit is the last thing that a reply awaits, it is as fresh as a confirmation. Ask again only otherwise. [The attempt that was dropped](../decisions/overlapping-commits.md#one-round-trip-to-the-standby-dropped) never asked again. The typical rekey would be at about 1.3 to 1.7 times the limit. It needs the model and the fault search. |
| A token's deed leaves only once the standby has received it | `enc_keys` waits 2.4 ms longer for its commit than `dec_keys` | Nothing known: [without that, bits are used twice](../decisions/commit-order.md#options) |
| Calls passed on by the standby | 6% to 17% of calls | Mark a reply that was passed on, so that the client changes machines |
| One stalled machine of a rekey's five holds it up | Every one of the slowest 1% met a stall | Cores that no other guest takes. A reply that needed any two of three disks would hide most stalls, but takes a third machine. |
| An heir starts with no sessions and no bound keys | The site's longest wait is four times its takeover | Let near stocks leave bound keys to an heir, as [far ones do](../../docs/protocol.md#far-stocks) |

## What went wrong

- The first runs with more load raised each pair's rate, and so measured one pair's ceiling and not the network's.
- The first comparison with 0.4.0 was one run each, 21 against 27 ms, and looked like a clear gain. Three in turn did not bear it out.
- The first set of machines stood idle for four minutes, while the build was put in the wrong folder.
