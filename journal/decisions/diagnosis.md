# Saying why a rekey was slow

**Problem.** A model that tried 0.4.0 as a user added 60 ms to a standby's syncs. Eight commands found the site, but not the disk: a standby timed nothing, and a wait for a commit hides two disks and a line. `--check` passed a machine with no network.

## What is measured

| Question | Chosen | Not chosen, and why. These were reasoned about, and not built. |
|---|---|---|
| Whose fault is a slow commit? | Each disk, line and CPU is timed at the machine that has it, and one function puts them together | Splitting the wait in the core needs the standby's times on the wire, and changes with every commit protocol |
| Round trips | An 18-byte stamp that rides on a write, five times a second at most | `TCP_INFO` stops at the first proxy. Pings wake both ends. The core's estimates are minima, and only for some peers. |
| A call's stages | The core hands its ended waits to a driver that asks for them | An `Output` for each would have cost the simulator too |
| Pairs | Only slow calls have a row, 128 pairs to a slot | A histogram for each of 500,000 pairs |
| The past | A day in memory, in slots that grow with age. The history keeps each hour's waits. | All of it on disk: it would be written most when the disk is the trouble |
| A stall or a cause? | A count of seconds in which slow samples took most of the time | A percentile: one stall of 300 ms spoils five seconds, and an hour dilutes a slow minute |

**Cost.** `perf record -e cpu-clock` on all six machines of `small.toml` with standbys, a test build on two cores of a busy host, one run each:

| Rekeys a second | Samples | In the timing code | In every clock read, most of which were there before |
|---|---|---|---|
| 3,000 | 33,500 | 0.53% | 1.04% |
| 100 | 11,493 | 0.61% | 1.12% |

That counts by symbol, so it misses what was inlined elsewhere. Old and new were not timed in turn: the host's noise was far above 2%.

## `doctor` beside a drill

`journal/measurements/doctor.sh`, with 20 pairs for 20 s, one run each. The first guess was four commits to a rekey. It called 60 ms syncs unfit, and the drill missed nothing, since commits overlap.
So a call now counts one commit and at most 25 ms of another, and the test overlaps its own syncs. The last column is that formula on the planted times.

| Condition | The drill's longest wait, ms | In time | First guess, measured | Now |
|---|---|---|---|---|
| Healthy | 37 | All | 2 | Fit |
| 20 ms syncs | 125 | All | 82 | 80, fit |
| 45 ms syncs | 157 | All | 182 | 140, fit |
| 60 ms syncs | 172 | All | 242: **wrong** | 170, fit |
| 100 ms syncs | Over 1,000 | None of the warm | 403 | 250, unfit |
| Witnesses 30 ms away | 120 | All of the warm | 135 | 110, fit |
| Witnesses 120 ms away | 295 | None of the warm | 491 | 290, unfit |

A model that wrote none of this then starved both sites of one pair, on one core, with 240 rekeys on a schedule. One run each:

| The CPU | Missed | Longest, ms | `--config` | `--dir` |
|---|---|---|---|---|
| Free | 0 | 13 | Fit | Fit |
| Beside 8 busy loops | 0 | 65 | Fit | Fit |
| Beside 32 | 11 | 261 | Fit, at 154 ms: **wrong** | Unfit, by a refusal |
| Beside 128, or at `nice` 19 beside 4 | All | 687, 3,628 | Unfit | Unfit |
| Stopped for 50 ms in 100 | 0 | 195 | Unfit | Unfit |
| For 80 or 95 in 100, or 200 in 250 | All | 456 to 699 | Unfit | Unfit |
| For 300 ms in 2 s | 24 | 293 | Fit: **wrong** | Unfit |

The longest rekeys took six or seven times the lateness, so a call now counts three wakes, not two. And two stalls of over 200 ms in the test are a risk by themselves.

## Kubernetes

A renewal was saved in the volume, so a pod that lost it went back to a revoked certificate. Nothing can let that one in.
Manifests with the Secret written out would be one more copy of each key, and as stale. So the directory is a kustomization, whose Secrets are made from the bundles as they are applied. At first the operator had to apply them after each renewal. A pod now writes its own.

| Way back without a volume | Verdict |
|---|---|
| Renew on the same key, or fetch the new identity from a neighbour, sealed under the storage key | If the Secret is enough to come back, revoking its certificate no longer shuts out a thief of it. |
| A second volume for the identity | A lost host takes both. |
| `admin` runs `kubectl` | It cannot know the operator's overlay or cluster. |
| The pod updates its Secret | Chosen. It costs each pod a token, for a Secret that it has mounted anyway. |

It writes only while the Secret is as its mount shows it, so it never overwrites a bundle that was applied later. A second renewal therefore waits for the kubelet, about a minute. The pod then owns those fields, so `kubectl apply` needs `--force-conflicts`.

## What failed

- With no slow part to blame for a commit, the slowest was named: "short of CPU: it ran 2.5 ms late". A part now needs 5 ms, or 20 for a passing stall.
- Every slow part of a site was named for every pair, although a call with no token does not wait for a recorder beside a standby.
- A machine whose next timer was far off did not notice a pause. One with a partner now sleeps 50 ms at most.
- `SCHED_IDLE` beside a busy loop made a node 466 ms late, and the example took a minute to get seconds with only that cause. It now stops the node for two thirds of the time, as a limit on CPU does.
- The link simulator cannot run from a read-only Secret, since it saves changes. Its pod copies it.

## Finer rules after 0.4.0

The manual leaves these out.

`call_wait_seconds_total` says [what calls wait for](../../crates/site/core/src/waiting.rs), and `call_waits_overdue_total` which wait ended in a refusal.

What `doctor --config` checks:

| Check | A risk if |
|---|---|
| `configuration`, `certificates`, `ports` | The node would not start, or its certificate is not valid now |
| `limits` | Too few threads, or fewer connections than applications |
| `disk` | The data folder cannot be written, a sync hangs, or under 64 MB is free |
| `stalls` | Two stalls of over 50 ms were each long enough to take a rekey past 200 ms |
| `device`, `partner`, `witnesses` | A device, the partner or half of the witnesses do not answer. With a standby, a vote would take over 100 ms. |
| `clock` | It is a minute from the other machines' |
| `rekeys` | Syncs, the line to the standby or nearest witness, and lateness on its `cores` could add up to over 200 ms |

`explain` asks the pair's two sites, their recorders, and any neighbour or relay that those point to. Older timings are kept in slots of up to a quarter of their age.

## `doctor` after the refit

A model that wrote none of `doctor` ran `journal/measurements/doctor_cpu.py` on `7e4419a4`, a release build with 16 codegen units. Both sites of one pair share a core, and keep their files in memory.
`--config` runs on that core under the same trouble, then 240 rekeys on a schedule, then `--dir`. One run each. CI was running on the host, at a load of 30 to 140 on 32 cores, so the core was not wholly the trial's.

| The CPU | Fitted to it | Missed | Longest, ms | `--config`, and its estimate in ms | `--dir`, and its estimate for the master's site |
|---|---|---|---|---|---|
| Free | Yes | 0 | 56 | Fit, 0.9 | Fit, 8 |
| Beside 8 busy loops | Yes | 0 | 46 | Fit, 49 | Fit, 27 |
| Beside 20 | No | 0 | 157 | Fit, 167 | Fit, 84 |
| Beside 32 | Yes | 110 | 397 | Unfit, 251 | Unfit, 354 |
| Beside 48 | No | 136 | 437 | Unfit, 379 | Unfit, 358 |
| Stopped for 30 ms in 100 | No | 0 | 37 | Fit, 185 | Fit, 16 |
| For 150 ms in 1 s | No | 0 | 151 | Unfit, 908: **too strict** | Unfit, 447: **too strict** |
| For 300 ms in 2 s | Yes | 14 | 306 | Unfit, by its stalls | Unfit, 1,775 |
| For 250 ms in 5 s | No | 3 | 251 | Fit, 1.1: **wrong** | Fit, 8.3: **wrong** |

Both cases of [W2124](../bugs/W2124.md) are now right. Of the five new loads, three are right.

- **Rare stalls pass.** `--config` needs two stalls of over 200 ms in its 6 s. Here it only noted "at most 251 ms" under `cores`. `--dir` passed the site too.
- **Stalls in every second count as the usual lateness,** so the formula charges one to each of six wakes. These rekeys met one at most.

The earlier table's rows for 128 loops, `nice` 19 and stops of half the time or more were not run again, nor were slow disks and far witnesses.

## A rekey meets one stall

Both wrong verdicts above came from one figure, the usual lateness, standing for two things. A machine that queues for a core is late again at each wake. One that stalls runs freely in between, so a rekey meets one stall however often they come, and only their length matters ([W2274](../bugs/W2274.md)).

- Lateness is charged to all six wakes only if at least one wake in six is slow, or the machine is held up for over 60% of the time.
- A new check, `stalls`, adds one stall to the rest of the budget. Two stalls that would each make a rekey late are a risk, and one is a note.
- `--config` watches for stalls during all its tests, which take 12 s. If it has seen just one, and no other risk, it watches on for up to 30 s in all.
- `--dir` asks each machine for its last minute, less its first 5 s.

The two thresholds were chosen on the timings of 8 to 64 busy loops, and of stops of 50 to 95 ms in 100, 100 in 200, 150 in 400 and in 1,000, and 250 in 5,000.

| Option | Why not. None was built, and the figures are from those timings. |
|---|---|
| The longest six turns in a row | 184 to 332 ms beside 20 to 40 loops, where no rekey missed |
| One stall, and the mean lateness at the other five wakes | A node's timers are spread evenly in time, so its mean has the stalls again: about 205 ms for 150 in each second |
| The kernel's counts of waits for a core | They leave out a process that is stopped, and a node does not report them |

`doctor_cpu.py`, with a test build and one run each. The host's load was 120 to 350 on 32 cores, and builds shared the trial's core. `--config` runs before the rekeys, so it can meet other noise than they do.

| The CPU | Missed of 240 | Longest, ms | `--config` | `--dir` |
|---|---|---|---|---|
| **The nine loads above** | | | | |
| Free, or beside 8 or 20 loops | 0 | 52, 48, 152 | Fit | Fit |
| Beside 32 | 0 | 183 | Unfit at 201 ms: **too strict** | Fit |
| Beside 48 | 30 | 293 | Unfit | Unfit |
| Stopped for 30 ms in 100 | 0 | 55 | Fit | Fit |
| For 150 ms in 1 s | 0 | 158 | Fit | Fit |
| For 300 ms in 2 s | 22 | 349 | Unfit | Unfit |
| For 250 ms in 5 s | 2 | 237 | Unfit | Unfit |
| **Twelve that it was not tuned on** | | | | |
| Beside 14 loops | 0 | 97 | Fit | Fit |
| Beside 56 | 104 | 396 | Unfit | Unfit |
| For 40 ms in 1 s, 60 in 300, 120 in 700, or 170 in 2,500 | 0 | 58, 84, 156, 193 | Fit | Fit |
| For 85 ms in 100 | 229 | 996 | Unfit | Unfit |
| For 220 ms in 3 s, or 400 in 11 s | 2, 5 | 238, 423 | Unfit | Unfit |
| For 230 ms in 9 s | 1 | 214 | Unfit | Fit, with a note: **wrong** |
| For 260 ms in 4 s, beside 6 loops | 7 | 301 | Unfit | Unfit |
| For 100 ms in 1.5 s, beside 6 loops | 3 | 215 | Fit: **wrong** | Fit: **wrong** |

An earlier run of all 21 had the same rule, but `--dir` still counted a machine's start, whose first turns took 260 to 820 ms. That gave every machine one stall for nothing, and is the only thing that was changed afterwards.
In that run `--config` was wrong on 14 loops (longest rekey 174 ms) and `--dir` on 100 ms beside 6 loops (210). Both passed 150 ms in 1 s and 170 in 2.5 s, where one rekey each took 201 and 228 ms.

**What is left.** Each wrong verdict of the two runs was on a load whose longest rekey was within 30 ms of the 200. A node with no standby notices a stall only by its next timer, so `--dir` reads it short. Stalls that are over 12 s apart may pass `--config`.

`examples/doctor.sh` no longer tries again when the host itself stalls: it shows `stalls`, and requires the other risks exactly. With one stall it takes up to 18 s longer.
