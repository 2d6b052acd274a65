# P11: many uncollected keys slow a takeover

**Found by** a model testing the core. **Open, and not attempted.**

**How it shows.** With 358,000 uncollected keys at a site, another pair's slowest rekey in a takeover took 0.5 to 0.8 s, against the 200 ms that is promised. With those keys collected it took 74 ms.

**Cause.** The new active machine builds the whole ledger in one turn, and the ledgers are then listed and compared whole.

**Fix to try.** Load pages as they are needed, or keep the follower's ledger warm, and list ledgers in parts.

**Test.** `bugs/cases/p11_backlog_slows_takeover.py`, which shows it by timing.
