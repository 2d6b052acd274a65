# A seeded search of two gateways

**Problem.** The simulator has no gateway, so each of its bugs was found by reading, and each fix left a narrower one.

| Option | Verdict |
|---|---|
| Crossings as records of the core, under the existing search | Not built. About 1,500 lines in the ledger, and a new stored format. |
| Real processes under random faults | The drill has that. It takes a minute for one run. |
| The gateway's own code on paused time, over a model of the core | Chosen: `crates/site/gateway/src/search`. A seed takes about a second. |

**What it found.** With their fixes taken out, A662, K664, L971, W665 and W678 showed at seed 0, W786 at seed 1, and W663 at seed 21.
With every fix in, 490 seeds showed [L992](../bugs/L992.md) ten times, [A991](../bugs/A991.md) once, and another way to [K664](../bugs/K664.md) once. That is open, so the search now sends an ID to a second pair only while all of the gateway's machines serve.

**What failed.** With the fix for A972 taken out, 200 seeds showed nothing. A revoked name is always enrolled again at its old node, where the gateway copies its book anyway.

**What it lacks.** Old disks, second copies, quotas, expiry, departures, and machines whose directories differ. The steps of a node's key service are repeated in the search, not shared with it.
