# What grows with a continent

## The problem

A minute of 5,000 nodes should simulate in ten on 32 cores, and the median node should spend at most 1.5 times what it does among 500. No such run had ended.

## Profiles

Seed 11, with 30 s of head start, 20 s of traffic and three faults, at `9f06c6ed`. The host's load was over 100, so CPU times include its cache misses, and wall times mean nothing.

| Nodes | CPU, s | Median node: CPU in µs, packets and bytes, each second | Busiest node's CPU |
|---|---|---|---|
| 250 | 86 | 11,400; 236; 45,500 | |
| 500 | 209 | 13,800; 257; 47,900 | |
| 1,000 | 510 | 15,800; 263; 51,100 | 196,000 |

The profile is flat, and the same at each size: no function of the core has over 2.5%. About 15% is on the one thread that orders the turns. What grows showed only in the first seconds of 5,000 nodes.

## Changes

**News of far trunks.** Every trunk has several urgent reports as it starts, and each node sent a packet for each. In a map with areas, a node now passes on eight at once and then one packet every 10 ms.
These are the first 2 s after a start with almost no traffic, once each. The second column also keeps the longest period between bursts, which was 5.6% of that CPU at 5,000 nodes, and has other changes to the core that landed between the two builds.

| Nodes | Median packets a second; CPU, before | After |
|---|---|---|
| 500 | 666; 12 s | 620; 13 s |
| 1,000 | 706; 30 s | 654; 29 s |
| 5,000 | 1,422; 499 s | 716; 272 s |

**The ordering thread.** [Turns](simulator-threads.md) are handed out in batches every 25 µs, in place of a task for each. Copies for the checker, the reading of packets and the dropping of unread commits have moved into the turn.
The agenda sorts only its next 256 µs, and its events are smaller. A run's last calls use the threads too. These were not timed, alone or together, for want of a quiet machine.

## Where it stands

`python3 -m journal.measurements.simulated_continent JOBS 10 NODES`: seed 7331, 30 s of head start and **only 10 s of traffic**, with the three faults. One run each, of a build with debug assertions on a host with a load of 200.

| Nodes | CPU; memory | Missed, mainland and overseas | Median node: CPU in µs, packets, bytes and gossip, each second | Hub, cores |
|---|---|---|---|---|
| 500 | 166 s; 1.4 GiB | **1** and 65, of 109,292 | 20,300; 341; 55,900; 14,200 | 0.14 |
| 5,000 | 2,516 s; 15 GiB | **138** and 148, of 1,091,394 | 28,400; 378; 90,000; 35,500 | **2.5** |

There was no violation, and no miss within a city. All but two misses were `warming_up`, and all but one were cold. They were not traced.
The median node's CPU grows 1.40 times, which is within the target, and its bytes **1.61** times, which is not. Gossip is most of the difference. The hub's 2.5 cores are more than its one engine has, which virtual time hides.

On a quiet 32-core AMD EPYC machine with 28 threads, a release build of `38c5b461` took 28 s for 250 nodes and 42 s for 500. **5,000 nodes had not ended after 300 s** and 3,620 s of CPU, so a minute in ten is not shown, and is unlikely.
With so many threads 500 nodes take 401 s of CPU, so the hand-over wastes over half.

## Not built

| Idea | Why not |
|---|---|
| Skip wake-ups that the machine no longer wants | They are 3% to 6% of turns, and skipping them would change every history. |
| Search the backbone first, for a route to a new city | By calculation such searches are 5% of a median node's CPU at 5,000 nodes, and it would change routes. |
| Wake only the stocks that a sync concerns | The hub runs every waiting stock after each sync. That is the suspect for its CPU, by reading only. |

## Finer rules after 0.4.0

The manual leaves these out.

A network from `keybraid generate` has 12 or more nodes and 10 to 500,000 pairs, and survives the loss of any one node.
Links give 2 to 40 kbit/s. To reach `--supply`, they are slowed and then demand is scaled.

A `continent` differs. It has 5,000 nodes by default, with a city and 5,000 pairs for every 50. Trunks have a relay every 70 km, up to three cities lie overseas, and some sites have one link.
Links give up to 500 kbit/s, or more where `--supply` needs it. A fifth of the pairs rekey every second and the rest every 10 to 120 s. A tenth are between cities, and 2.2% belong to one hub.
With `--traffic`, or few pairs, generating thousands of nodes is slow.
