# A thousand nodes in three regions

## The question

Do 1,000 nodes with standbys serve 50,000 pairs for ten minutes with no local miss, in three regions up to 150 ms apart, while a process is killed every second and the
directory changes? And does a revocation then hold at 99% of the machines within a second?

One 32-core machine cannot say. The network is about 1,770 processes, which need more cores and memory than it has, and its kernel cannot delay packets. The simulator has no
TLS, no real disks and no operator. [The last such run](far-news.md), in one region and with no changes, missed 0.1%, mostly while its 20 hosts' network was full.

## The method

`python3 -m journal.measurements.continent` has five steps.

| Step | Does |
|---|---|
| `prepare` | `generate continent --nodes 1000 --pairs 50000`, with a `node-kill` of a random node's active machine each second, for 5 s. `bundle --region` spreads it over the west, the east and overseas. |
| `host` | `drill --host`, and `load` for a share of the region's masters. It notes when each machine's files first hold each edition, and times a sleep, a sync and an echo from the next host. |
| `changes` | Feeds `admin batch -` enrolments (60%), revocations (30%) and moves (10%). Each second, one application calls both machines of its node from 2 s before its revocation to 8 s after. |
| `report` | `check` over every history, and the time from each `revoke` line until the machines held it |
| `roles` | Counts takeovers, and sorts the misses by which of a rekey's hosts were slow in that second |

A generator plays both applications of a pair, so a far slave's call crosses to its region, and that round trip is part of its wait.

## The runs

Sixty AMD EPYC virtual machines held about 30 processes and one generator each: 30 in the west, 24 in the east and 6 overseas, with round trips of 60, 115 and 150 ms. The operator had a machine in
the east. Disks were ext4 with real syncs, and the network a tunnel that uses the machines' cores. Changes came at 20 a second: the continent's rate, for a fifth of its nodes. That makes no whole
edition in ten minutes, so [P195](../bugs/P195.md) was not met. Both builds had the fix of [P312](../bugs/P312.md).

| | Trial: seed 2, 90 s, 4 cores each | Seed 3, 600 s, 8 cores each, at `b2555a8c` |
|---|---|---|
| Violations | 0 | 0 |
| Local rekeys missed | **84,810** of 972,397 | **45,480** of 6,479,999 |
| Far rekeys missed | **4,016** of 10,529 | **5,998** of 67,631 |
| Median wait | 43 ms | 25 ms |
| A machine's CPU in use or stolen: median, most | 66%, 90% | 40%, 64% |
| Stolen alone | 8%, 49% | 10%, 31% |
| Seconds in which some sleep, sync or echo took 60 ms | 90 | 385 |
| Seconds until the first machine held a revocation: median, p99, longest | 0.76, 1.45, 1.65 | 0.54, 1.00, 3.06 |
| Until 99% did | **1.18**, 1.88, 2.15 | 0.74, **1.20**, 3.33 |
| Until all did, with those that were dead for 5 s | 5.98, 7.91, 8.56 | 5.53, 6.61, 8.08 |
| Until a revoked caller's last 200 | 0.68, 1.20, 1.35 | 0.48, 1.01, 2.58 |

**The target is missed, and by more than last time.** The runs do not show whether steady machines would meet it.

| Most CPU stolen from any of a local pair's five machines, in the long run | Missed | Of | Share |
|---|---|---|---|
| Under 10% | 260 | 295,957 | 0.09% |
| 10% to 20% | 2,374 | 2,014,722 | 0.12% |
| More | 42,846 | 4,169,320 | 1.03% |

- **Takeovers miss too.** In the second around a kill, the node's own local pairs missed 481 of 12,669. Machines became active 747 times for 600 kills, some of which struck relays.
- **The hub missed 2,663 of its 14,644 far rekeys.** The commonest refusal of the run was `shortage`, and the hub's trunks are the bottleneck by design. That was not traced.
- **Most of a revocation's time is the operator's:** it waits for the batch before it, and then for two round trips. Spreading takes about 0.2 s.
- The mean process used 0.045 cores, and held 94 MB at the end.

## Again, before 0.5.0

**The question.** Since that run, takeovers and the order of commits have been redesigned, and Tidewater's takeovers miss almost nothing on one quiet machine. Do the same sixty hosts still miss 0.70% of local rekeys?
The network still does not fit on one machine.

One run, of seed 4 at `89a8fba2`, with the long run's hosts, regions, kills and changes. **It was worse.** 0.4.0 did not run beside it, so the hosts' share in that is not known.

| | At `b2555a8c` | Now |
|---|---|---|
| Keys wrong, reused or lost | 0 | 0 of 6.55 million |
| Calls that a generator saw go unanswered for 1 s | Not recorded | **302** |
| Local rekeys missed | 0.70% | **4.09%**: 265,307 of 6,486,466 |
| Where under 10% of CPU was stolen from each of their five machines; 10% to 20% | 0.09%; 0.12% | **3.5%; 4.3%** |
| Far rekeys missed | 8.9% | **15.9%**: 10,723 of 67,292 |
| Median wait | 25 ms | 26 ms |
| A machine's CPU in use or stolen: median, most | 40%, 64% | 48%, 64% |
| Stolen alone | 10%, 31% | 8%, 18% |
| Seconds in which some sleep, sync or echo took 60 ms | 385 | 584 |
| Times that a machine became active, for 600 kills | 747 | **1,965** |
| Changes saved, of 12,000 | | **About 865**, so revocations were not timed |

| Seconds | The operator | Local rekeys missed | Unanswered calls | Cores in user code, of 480 |
|---|---|---|---|---|
| 0 to 20 | Enrols | 2.5%, with the pairs' first rekeys | 0 | 79 |
| 20 to 44 | Also revokes and moves | **14.8%** | 292, with the next row | 165 |
| 44 to 96 | Has stalled, but still sends revocations ahead | **24.6%** | | 197 |
| 96 to 558 | Sends nothing | 1.39% | 10 | 64 |

- **A revocation that goes ahead costs every machine about 11 ms of CPU.** That was measured afterwards on one node of this network, with 66 of them, and a delta cost about 7. A revocation goes ahead once it has waited 400 ms, and across these regions a batch takes that long.
  The 30 machines of a host then all work at the same instant. A machine with cores of its own would hardly notice.
- **`admin batch` saved nothing from 44 s until 559 s, and then failed.** From 94 s its queue of 1,000 lines was full, so it read no further revocation. The script lost its message.
  The likely cause, by reading, is in `Operator::survey`. It asks each machine that shows an unknown edition for that, one after another, and does not count revocations sent ahead as known. Each machine had a newer one by its turn. That would be 1,778 calls of 0.29 s. [S2300](../bugs/S2300.md) mends that, and this run was not repeated.
- **With no changes it still missed twice as much as before.** The echo between hosts took 60 ms in 7% of a host's seconds then, and a partner gives up after about 70. Standbys were dropped or took over all through the run. Why more often than before was not traced.

The run cost 122 core-hours.

## What went wrong

- The trial was sized from 64 processes on four cores, which took 0.05 cores each. That held, but left out the tunnel, the generators and stolen time. Doubling the cores did not lower the stolen share.
- One of the trial's generators finished connecting 54 s late, which adds to its misses. The long run gave them three threads and more time.
- The first border between west and east ran through a city. That was noticed before any run.
- The trial's machines stood idle for about 28 minutes, so it cost 150 core-hours. The long run cost 115.
- Rehearsals on one busy machine, with 64 to 107 processes on six loopback hosts, had no violation but missed 8% to 70% for want of cores.

## The tools

| Tool | Before | Now |
|---|---|---|
| `plan`, 5,000 nodes | Stopped after 760 s of CPU, since each of 16,000 losses solved the whole flow again | 580 s of CPU at `opt-level = 2`, which was **5 minutes** on a full machine. Losses are weighed by detours, which clear all but 1,432. **1,063 of those are neither proven nor ruled out.** Freeing whole chains of relays cut such cases from 315 to 293 at 1,000 nodes. |
| `bundle`, 5,000 nodes | 49 s | The same |
| `status`, after the long run | 5.1 s and 1,891 lines, with three connections to most machines | One connection to each, made on every core. Not timed again. On 5,000 nodes of which none answers, it takes 4.7 s and about 100 lines. |
| `audit query` | One machine after another | 256 at a time. Not timed. |

## Again, after 0.5.0

**The question.** [S2300](../bugs/S2300.md) and [P2437](../bugs/P2437.md) were mended on one machine. At 1,000 nodes, is every change now saved, does no call hang, are takeovers within a tenth of the kills, and are under 0.1% of local rekeys missed?
The network needs about 200 cores and 170 GB, so it still does not fit on one machine, and fewer than sixty hosts of 8 cores were too few in the trial.

A first short run looks for what is left, in time to mend it. A second, after the changes to takeovers, runs beside 0.5.0 on the same machines.

Each ran for 120 s, with the earlier hosts, regions, kills and changes. The first had machines of its own, and seed 5. The other two had seed 6, and followed each other on one set of machines, **once each**. The newer builds had 16 codegen units, and 0.5.0 one.

| | First: `bc15efe4` | Second: `7afa3dd1` | 0.5.0 | Target |
|---|---|---|---|---|
| Keys wrong, reused or lost | 0 | 0 | 0 | Met |
| Changes saved, of 2,400 | All | All | All | Met |
| Calls unanswered for 1 s | 52 | **2** | 10 | None |
| Takeovers: after a kill; beside a slow host; neither | 91; 311; 8 | 93; **141; 45** | 92; 199; 29 | A tenth more than the kills |
| Local rekeys missed | 2.85% | **2.29%** | 2.84% | 0.1% |
| Where no host of the rekey's was slow | 0.21% | 0.68% | 0.76% | |
| Where only a standby's was | 5.8% | 4.0% | 6.9% | |
| Where the caller's or an active machine's was | 11.3% | 8.7% | 11.4% | |
| Beside a kill | 5.9% | 5.9% | 5.8% | |
| Far rekeys missed | 14.8% | **17.2%** | 11.9% | |
| Median wait, ms | 20 | 27 | 31 | |
| CPU stolen from a host: median, most | 7%, 32% | 8%, 31% | 6%, 29% | |
| Longest time with no change saved | 8 s | **15 s** | Under 2 s | |
| Until a revoked caller's last 200, at most | 1.6 s | 0.7 s | 0.7 s | |

A host is slow in a second in which it overslept, synced or echoed for 30 ms. A quarter to a third of rekeys had such a host, and an echo often took 100 to 500 ms.

**Three of the targets are missed, and one run each shows no clear gain.**

- **The first run led to [P3800](../bugs/P3800.md).** The second has that fix and [the heir](../bugs/S2417.md). A slow standby still costs 4%, where the simulator's spells now cost under 1%. These hosts are often slow by 30 to 60 ms, which is below the rule's threshold, and callers that are at the standby were not told apart.
- **Most takeovers left a slow host.** In the first run, 229 of the 319 that followed no kill went from a host that had stalled for 60 ms to one that had not, and no site had more than three. So a longer wait for a partner would meet that target, but is not clearly better.
- **Revocations and moves double the machines' own work, in every build.** While the operator only enrols, the first 20 s, user code takes 68 of 480 cores, and 0.35% of the second run's rekeys are missed. Then it takes 100 to 160, or about 20 to 50 ms a second more at each machine. The thirty machines of a host do that at the same instant, so some of the hosts' slowness is ours. Revocations that go ahead explain about 15 ms of it. The rest is not traced, and is the first thing to mend.
- **Two things were worse than in 0.5.0, and are not traced.** More far rekeys were refused, 1,627 against 937. And in both newer runs one batch took 8 or 15 s, after which it reached over 800 machines directly. Revocations went ahead meanwhile, and held in time.

The runs cost 140 core-hours.
