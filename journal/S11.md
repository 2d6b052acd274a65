# S11: standbys on too few cores take over needlessly

**Found by** a model that ran Tidewater with standbys on two cores. **Open, and not attempted.**

**How it shows.** Three drills missed 2,805, 6,147 and 48,794 of 60,000 rekeys, with 2, 0 and 3 needless takeovers. In the worst, 1,775 calls hung, and the load generator was starved too.

**Cause.** A machine with no CPU must refuse, but need not be taken for dead. The timers of about 50 ms assume a spare core, and patience grows only after several stalls.

**Fix to try.** Add the measured wait for a core to that patience. Longer timers for all would slow every real takeover ([P8](P8.md)).

**Test.** `bugs/cases/s11_too_few_cores.py`, which shows it by timing. It looks for violations, such as calls that hang, and does not count takeovers.
