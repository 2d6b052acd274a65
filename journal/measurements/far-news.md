# Takeovers among 1,000 nodes

The aim was ten minutes of 1,000 nodes with standbys, with an active process killed every second and no miss. **It is still missed:** 32,613 of 29,994,000 rekeys, against
10,697 in [the earlier run](../decisions/overload.md#1000-nodes). Most of the misses now have a cause.

## A takeover woke the whole network

In the simulator, with almost no load and a kill a second, the median node of 250 sent 67 packets a second, and 23 with no kills. A takeover is a score of link reports, since each end of each
link goes down, comes up and fills, and each flooded the network by itself. At 1,000 nodes that is an estimated 44,000 packets, sent just while the new active machine needs the cores.

| Design | Packets a takeover, median of 250 nodes | Of 1,000 | What was wrong |
|---|---|---|---|
| As it was | 44 | Not run | |
| Urgent reports wait 200 ms where their 8 hops of reach end | 21 | 16 | A briefing gave its reports no reach, so they passed at once |
| A briefing keeps each report's reach | 16 | 9 | Seed 1011 of the fault search missed a rekey on a ring of 19. Word that a link was up waited too. |
| Only word of a failure waits, and what follows it. A briefing releases all. | 21 | 16 | A restart with no failure before it still flooded |
| **Word of a restart waits too** (`5cc7704`) | 16 | 9 | Nodes over 8 hops away hear of a real failure 200 ms later |

Seeds 2,000 to 8,999 gave the same two failures with and without it. Its effect on real machines was not measured apart. Leaving far news to the heartbeats was not built: a start or a repair would
take half a minute to cross the ring. A new link also searched every link for the slowest burst at each message, which was 46% of a simulation's start at this size. It now reads one compact list.

## On real machines

`generate cities --nodes 1000` gave 1,620 processes, on 20 AMD EPYC virtual machines of 8 cores, with 14 generators of 3 cores. Nodes ran at niceness 5. Each machine also timed a sleep, a sync and a UDP echo to two others, twenty or more times a second.

| Commit | Placement | Seconds | Missed | While an echo took 60 ms or more | At a takeover | Others |
|---|---|---|---|---|---|---|
| `5cc7704`, before a rebase | `--hosts` | 90 | 24,325 | 24,032 | 85 | 208 |
| `0e51c00` | By pairs | 60 | 21 | 13 | 8 | 0 |
| **`d2f4c30`** | By pairs | **600** | **32,613** | 30,295 | 1,137 | 1,181 |
| `d2f4c30` | By pairs | 50 | 889 | 826 | 63 | 0 |
| `0e51c00` | By pairs | 50 | 99 | 72 | 26 | 1 |

`keybraid check` over all of the long run's histories found no violation. Its waits were 20 ms at the median and 173 ms at p99.9, its machines used 3.5 to 5.1 cores, and the median process held 45 MB.
It had about 100 more takeovers than kills. Of its other misses, 246 were pairs in different cities, and 145 came when clock skew made the script kill both of a site's machines. The rest were not traced.
That fault of the script also hit five sites in each of the last two runs, whose 1,762 and 1,955 misses are left out above.

- **The episodes are the network.** Echoes took up to 470 ms in them, while no sleep or sync took over 53 ms. These machines' network is a tunnel through two threads, which took 73% of a core each for 48,000 packets a second. A standby is
  on the next machine, so every reply's confirmation crosses it. Whether Keybraid's own second tries and takeovers prolong an episode was not measured.
- **`--hosts` splits nodes evenly and not their work.** It gave 15 machines 91 processes each, and three only relays. The later runs set `host` and `standby_host` by each site's pairs.
- **A source's takeover needs many round trips,** which take milliseconds each here. In the one that was traced, the role changed in 25 ms and the first keys came 200 ms later. Of 600 sites, 145 missed rekeys that way.
  The simulator's longest wait, at 250 nodes, is 24 ms.

## The next limits

1. Packets between machines, as above.
2. A source's first keys after a takeover. Above 100 nodes a standby has no connections to its destinations, and each neighbour briefs it on all 2,200 links ahead of anything else. Neither was changed, or timed apart.
3. Gossip. Every node hears each time that any link's level doubles. With no load, the median node sent 7 kB/s among 250 nodes from 30 s after a start, and 26 kB/s among 1,000 from 15 s. A kill a second made that 11 and 45.
4. Bundles, which hold every application: 7.7 MB each and 12.5 GB in all at 1,000 nodes, and 31 MB each at 4,000.
