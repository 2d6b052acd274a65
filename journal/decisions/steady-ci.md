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
