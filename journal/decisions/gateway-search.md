# A seeded search of two gateways

**Problem.** The simulator has no gateway, so each of its bugs was found by reading, and each fix left a narrower one.

| Option | Verdict |
|---|---|
| Crossings as records of the core, under the existing search | Not built. About 1,500 lines in the ledger, and a new stored format. |
| Real processes under random faults | The drill has that. It takes a minute for one run. |
| The gateway's own code on paused time, over a model of the core | Chosen: `crates/site/gateway/src/search`. A seed takes about a second. |

**What it found.** With their fixes taken out, A662, K664, L971, W665 and W678 showed at seed 0, W786 at seed 1, and W663 at seed 21.
With every fix in, 490 seeds showed [L992](../bugs/L992.md) ten times, [A991](../bugs/A991.md) once, and another way to [K664](../bugs/K664.md) once. What remains of that lets a second pair have an ID with a mark, so the judge allows one pair to have it without.
After the [census](gateway-census.md), 450 fresh seeds showed [L1070](../bugs/L1070.md) once.

**What failed.** With the fix for A972 taken out, 200 seeds showed nothing. A revoked name is always enrolled again at its old node, where the gateway copies its book anyway.

**Since the [register](gateway-register.md),** the judge allows no second pair, and no other bytes. There is a second gateway, and pairs are parted and rows forged. 200 seeds reached neither P1341 nor K664 after a lost disk, so half the seeds now begin with those faults together.

**Chance.** At first a seed did not fix the order of tasks within a millisecond. `select!` and `watch` draw lots, and some work went in a hash map's order. A test now runs seeds twice, and compares every draw.

**What it lacks.** Old disks, second copies, quotas, expiry, departures, and machines whose directories differ. The steps of a node's key service are repeated in the search, not shared with it.
