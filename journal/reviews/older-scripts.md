# The older bugs' scripts, after views

A model ran the 143 scripts by which the bugs of `9f647e8` and of release 0.2.0 were first shown, on a release build of `acebed48`. The 32 cores had a load of up to 210.
137 passed, and none showed a loss or a wrong answer.

| Script of | Failure | Verdict |
|---|---|---|
| [P16](../bugs/P16.md) | Two to three times 0.2.0's refusals | **A regression,** and open again |
| [P3](../bugs/P3.md), [P8](../bugs/P8.md) | As on their pages | Known to be open. P8's seed passed before this release's changes. |
| [W91](../bugs/W91.md) | Its move never ends, since one of two witnesses is out of reach | Outdated by [W111](../bugs/W111.md). With a fourth node, it fails on 0.2.0 and passes now. |
| [L2](../bugs/L2.md) | Python's TLS raised an error when a reply came after the script's close, 10 ms after its call | A race in the script. It passed a second run, with 80 right answers. |
| [W9](../bugs/W9.md) | `status` was not clean after `add-node`, in two of six runs | The script adds the node without waiting for a standby that it has just started. In the run that was captured, `status` said that this standby needs `admin sync`. |
