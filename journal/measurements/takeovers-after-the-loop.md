# Takeovers, overload and reconnecting, once the loop was broken

**The takeover drill still misses rekeys on 12 cores.** Beside other drills it missed fewer than 0.4.0 in two quiet runs, and collapsed for some seconds in a third, which the host starved. [Alone on a machine](commit-order-beside-0.4.0.md), the two builds are level.
At 70% of a site's peak rate, every takeover costs thousands of rekeys.

## Method

`e6b9ed0f` (0.4.0) and `cd7cdbc0` ran alternately, the older first, three times each and with no warm-up, on an otherwise idle 32-core virtual machine (AMD EPYC) whose host has other tenants.

```sh
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --bin keybraid
taskset -c 0-11 keybraid drill takeovers --standbys --seed 8801 --head-start 15 --duration 45 --json
```

The drill's files were on a disk. A script put 0.4.0's nodes at niceness 10, as [the drill now does](../decisions/feedback-under-load.md). 0.4.0's proxy is still in the generator's process, and shakes hands on the threads that carry packets. So part of the difference may be the drill's.
The two later tables' cases ran meanwhile on cores 16 to 31, with the new build and files in memory.

## The drill

| | 0.4.0 | New |
|---|---|---|
| Wait for the host, s | 0.61, 0.49, 2.02 | 0.52, 1.73, **10.09** |
| Missed, of 135,000 | At least 3,083; at least 760; no report | 40; 486; **20,297** |
| Refused | 225, 16 | 7; 28; 8,173 |
| Calls that hung | Not kept | 0, 0, 54 |
| Takeovers, for 12 kills | Not kept | 12, 13, 25 |
| Median wait, ms | Not kept | 7.0, 9.0, 30.5 |
| Longest, ms | Not kept | 281; 1,000; 2,618 |
| Nodes' CPU, cores | Not kept | 7.44, 7.63, 7.65 |
| Median sync, ms | 0.68, 0.63 | 0.59, 0.69, 0.77 |

A mistake in the script that summed the reports lost 0.4.0's totals. Its misses are those of its worst fault alone, and its refusals count every rekey that met one. Its third run ran out of open files.
The new build's third run was worst from 1 to 6 s, before any fault, and missed nothing at its last four kills.

On a host that was busy with builds, in the dev profile and for 25 s, the drill missed nothing twice with files in memory. On a disk, for 22 s, it missed 20.

## A takeover at 70% of the peak

Two sites with standbys are joined by two relays and links of 20 Mbit/s. Each machine has two cores, and the generator four. 2,000 pairs send tokens, at 70% of what they reach in a closed loop.
In 26 s, each site's active machine is killed, and then each is paused, for a second.

The rows differ by switches, which are in [a patch](../unfinished/longer-bursts.patch). A **longer burst** lets a queue reach 130 ms before anything is refused, and raises the pressure six times more slowly at first.

| Design | Capacity | Missed | Of those, refused | Longest, ms |
|---|---|---|---|---|
| As it is | 21,829; 22,129 | 94,132; 11,401 | 53,174; 5,429 | 1,097; 462 |
| A longer burst | 25,510; 25,968 | 86,515; 110,146 | 30,887; 682 | 1,027; 998 |
| That, with no queue beyond the line | 27,196; 24,162 | 155,253; 97,450 | 45; 6,232 | 1,370; 1,026 |

No call hung, and each run had just four takeovers. The run that missed 11,401 had the rest of the machine to itself. Each run's load follows its own capacity, so the rows are not quite alike.
The guess was that a takeover's backlog is refused although it could be served in time. **It was wrong:** those rekeys were then late instead. So the shedding stays as it is.
The nodes used only 4.5 of their 12 cores. In a run on a busy host, the slow calls waited for commits and the partner, and a returning machine took 1 to 2 s to catch up. [A later trace](../decisions/takeover-at-the-peak.md) found the heir's engine full, and tried a hung disk.

## Twice capacity

`bench overload --standbys --duration 16`:

| Design | Capacity | Served, of that | Calls over 200 ms | Critical rekeys refused | Normal after, s |
|---|---|---|---|---|---|
| As it is | 9,722; 9,427 | 85%, 75% | 3.5%, 0.4% | 0, 179 | 1.1, 1.1 |
| A longer burst | 15,645; 11,604 | 52%, 66% | 3.7%, 1.3% | 28, 211 | 1.5, 0.7 |
| That, with no queue beyond the line | 12,488; 11,930 | 59%, 59% | 3.3%, 3.7% | 59, 496 | 1.4, 1.3 |

The measured capacity varied by two thirds, and the share follows it. On a busy host it was 45%. Five times capacity was not tried.

## Reconnecting

`bench reconnect`, in the dev profile on a busy host, with 6,000 applications reconnecting:

| | Connected pairs' misses | Normal after, s |
|---|---|---|
| Without standbys | 2,606; 2,655 | 6.2, 7.1 |
| With them | 6,109; 3,819; 5,013 | 7.5, 7.3, 12.0 |
| [Handshakes also wait for the line](../unfinished/handshakes-paced-by-the-line.patch), without and with | 2,151; 3,755 | 4.3, 5.8 |

That change had one run of each, with no clear gain for connected pairs, and was not kept.

A handshake costs about 0.45 ms, so with standbys 12,000 need 5.4 core-seconds. The load leaves at most 1 of the 2 cores, so 5 s cannot be met there.
Without standbys, the connected pairs' misses all fell in the first second, and with them most did. They stayed with all shedding off, when calls met their deadline instead.
So the likely cause is the work that nothing paces: closing the old connections, and accepting the new and reading their hellos. Putting closes behind requests in the line is the next thing to try.
