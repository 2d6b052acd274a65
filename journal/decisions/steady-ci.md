# CI passes or fails for the code alone

**Problem.** `.ci/run` passed and then failed on one commit, most likely in the browser tests. That run's log was cut, so its cause is inferred.

**Method.** Each step was repeated on eight cores, beside the process tests and builds, and once beside a writer that kept the disk full.

| What failed | How often | Whose fault | Change |
|---|---|---|---|
| Any browser test that waits for a green headline | 3 of 3 runs of the suite | The product's, [W470](../bugs/W470.md) | A slight discard is no warning |
| A shortage is foretold | 1 of 3 | The test's: one `overloaded` hid the warning for all of its time | The demand rises in two steps |
| A link's forecast | 1 of 3: it said 105 s, and it took 39 | Probably the host's, which stalled the test's client for seconds | None. It was 5 to 6 s short in the other runs since, and 21 s is allowed. |
| Two tests of revocation | 2 of 4 runs of the process tests, and 3 of 150 of one alone | The tests': a revocation closes open connections | One may be closed. Then 400 of 400 passed. |
| A node stopped by a stranger | Once | A script's, [T470](../bugs/T470.md) | Only running jobs are signalled |

**Decision.** Each step that starts nodes has its own loopback and process IDs, and all but the audit keep their files in memory. The build is synced before any of them. The log ends with each failed job and why.

**What went wrong.** With no network, the test that builds an outside client could not fetch its crates. CI now fetches them first.

**What remains.** Tests that hold real processes to the clock still fail if the host stalls for long enough: one of `daemon::catch_up` did once, when a starting node lost the whole second that it gives its contacts. A stopped network's ports can be taken by another in the same step.

## The scripts on a host that steals CPU

**Problem.** CI failed two of about 480 scripts, on a host that took 2% of the CPU. One was [A2200](../bugs/A2200.md).

**Method.** Four rounds of all scripts on eight cores, on a busy machine. A real-time loop that takes a core imitates a host badly, since the kernel moves the waiting threads. So later rounds held every thread that had last run on a core, with `ptrace`.

| Round | Stalls of each core | Failed |
|---|---|---|
| 1 | A loop, 50 to 200 ms, every 6 s | P4's bystander |
| 2 | A loop, 50 to 300 ms, every 2.5 s, and at times twice the scripts | K677, P12 and S668 |
| 3 | Held, 50 to 200 ms, every 4 s | S641, S39, S23 |
| 4 | The same, with the changes below but the last | None, and no call was repeated |

Rounds 1 to 3 each lacked the Python package or the examples, so five or six scripts did not run. No round had the last product changes. On those, A190, K677, S641 and S2220 held in 21 of 21 runs with stalls.

| What failed | Cause | Change |
|---|---|---|
| K677, in 16 of 96 runs under load | The script's. By reading: a gateway with an empty disk registers an ID, and refuses that try. With a machine of the slave down, no book can then rule out a repeat, so it rightly refuses that ID until the machine is back. | Each try has a new ID. Then 0 of 48 failed. |
| S641 | The script's: an idle home notices a cut within 5 s, and a recovery takes 3.5 s | It waits for the home's alarm before it judges `status`. **That is looser.** |
| P4, P12, S39 | One call ran out of time in a stall. P44 and S20 have the same shape. | Such a call is made again, twice at most, if a real-time watcher saw the host take a core during it. **That is looser on a stalling host**, and the same on any other. |
| S23 | A stall of the active machine causes a takeover, and the script was open to one for 45 s | The two machines share a core until 2 s before the keys expire |
| A190, by reading | One refusal does not show that a far stock has stopped serving | The cut lasts at least 3.5 s |

With stalls of 150 to 300 ms every 3 s, 22 runs of the scripts that repeat calls repeated 28, and 21 passed. In the other the imitation had skipped the watchers.

**A wrong guess.** K677 was first put down to SIGTERM during a stall. That was a real bug, [S2220](../bugs/S2220.md), but with it fixed 7 of 48 still failed. The nodes' logs showed a clean hand-over.

**What remains.**

- The next section has S23, P11, W722, W730, S668 and one process test.
- The steps after the scripts were not repeated.

## Five scripts and one process test

**These changes were not kept,** and are [a patch](../unfinished/scripts-on-a-stalling-host.patch). None of these scripts has failed without imitated stalls. Three of the changes are looser, and a real-time standby could hold up other scripts on its core.
So S23 can still fail on a stalling host, as it did in 2 of 4 runs under round 3's stalls.

**Method.** Round 3's stalls, with several scripts at once on four cores, so each copy of S23 was given a different one to share. The programs were those of `bfc49af7`.

| Script | Change | With stalls | Control |
|---|---|---|---|
| S23 | The two machines stay on one core, so a stall holds both. From 2 s before the expiry the standby has real-time priority, so the active machine's work cannot make it patient. Without the right to that, they part as before. | 8 of 8 held. Without the change, 3 of 4 did. | It has none |
| S668 | The healthy pair calls through `Stalls.around`. **That is looser on a stalling host.** | 6 of 6, with 14 calls repeated. Up to 3 of 40 were still missed, and 4 are allowed. | Held |
| W722, W730 | The same, and a reason's episodes are left out if they have no more calls than were repeated for it | 8 of 8 each, two of them with stalls of 200 to 350 ms every 2 s. W722 repeated one call, and W730 none. | Held |
| P11 | None. Its check is the time itself, so any excuse would accept more of the product. | Not run | |

**S23 still sees a long turn.** Every thread of the active machine but its pulse was held for 300 ms, 0.3 s or 3 s into the expiry. The new script failed on both, as the old one did at 3 s (one run each). It was not run on the code that had the bug.
One core with no priority was not tried: by reading, the sweep would make the standby late, and a late machine waits up to 5 s.

**The process test** `a_relayed_key_outlives_a_move_and_then_the_gateways_disk` failed once on a loaded machine, and its output was lost. It then passed 111 runs, and these 519. **It is not traced.**

| Conditions | Passed |
|---|---|
| 14 at once, each on its own loopback | 160 of 160 |
| 10 more beside those, with stalls of 50 ms to 1.2 s | 108 of 108 |
| 10 on one loopback | 110 of 110 |
| 10 beside those, with only the nodes held, for 50 ms to 2 s | 96 of 96 |
| 3 at once, with only the nodes held, for 150 to 500 ms | 45 of 45 |

Reading the books' catching up found no way to lose the key. A machine begins it before it opens its port, so `settle` cannot pass early. The core's handling of the pads was not read.
The test has one gap, which no run showed: `replace_disk` does not call `note_fault`, so an `overloaded` just after it fails the test unless a core has stalled.

**What remains.** A stall of about 200 ms in P11's 5 s of rekeys fails it. W722 and W730 still fail if a stall shows as `catching_up` or `shortage`.
