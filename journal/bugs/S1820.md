# S1820: after an evacuation with a backlog, a site's machines took over from each other without end

**Found by** a model, with [`backlog.py`](../measurements/backlog.py) and 320,000 waiting keys. A stress trial of 0.4.0 had seen `evacuate --back` stop pairs for 48 s.

**How it showed.** `admin evacuate` did not finish. Two minutes later the site's pairs still got no key, and both of its machines were still busy.

**Cause,** from a profile and the code. Three jobs each looked at every key in one turn, which the standby took for a stall.
A node counted its sole copies anew for each moved application. It looked for strays at each start and every 5 s. And it reviewed its masks 1, 2 and 4 s after each start. So every successor stalled too.

**Fix.** The last two go in steps. Past 256 keys, the first counts every key without looking, since it only decides whether the command prints a caution.

**Test.** None in CI, since virtual time charges nothing for a turn with no output. `backlog.py --within 100000 --out 100000 --in 100000 --events evacuate back` shows it, and its longest wait is now 141 ms.
