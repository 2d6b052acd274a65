# Checks on a host that stalls

**Problem.** CI failed on a call refused as `overloaded` and on lost pings, with no fault in the product that could be found. A real-time thread on each core showed the virtual machine's host taking single cores for 100 to 200 ms. The time stolen rose with our own load: 0 to 2% when nearly idle, 21 to 29% beside 500 tunnels, and up to 55% with scripts, tests and a build at once.

| Tried | Result |
|---|---|
| The tests on real processes, with their 8 cores taken for 350 ms in every 3 s | 2 of 494 failed: [W993](../bugs/W993.md), and a call that ran out of time |
| The scripts, with each core taken for up to 300 ms about every 6 s | One failed by it: S23's, which took a lost run's stock for its backlog |
| The examples, likewise | Only the upgrade failed, with 2 late rekeys of 4,000 |
| The upgrade beside 500 tunnels | It passed once, and had 10 late rekeys once |
| Scripts and tests on half of the cores each, beside a build | About 30 failed. The build spoils this as a measurement. |
| Scripts and tests on 8 cores each | One test failed: [S994](../bugs/S994.md) |

**Chosen.**

- What is held to the clock runs beside little else, on at most two thirds of the cores. The simulator's tests wait for it.
- A test repeats a call that ran out of time, but only if a thread of its own saw a core stall meanwhile.

**Rejected.** Running a failed test again after a stall. A stall is a pause, which must cost no right answer, so that would have hidden W993 and S994.

The upgrade and the timed takeovers can still fail if the host stalls for reasons of its own.
