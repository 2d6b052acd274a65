# The fixes of L420, L430, K420, S421, S300 and P420

A model that did not write commits `26f51fc0` and `ff9d0a92` read them for any loss or wrong answer. **It found none that they bring.**
It ran their scripted tests and the seven seeds that were pinned for K420, S421, S300 and P420, which pass. It ran no real processes.

| Fix | Asked | Found |
|---|---|---|
| [L420](../bugs/L420.md) | Can a node now leave that could not before? | No. The early return is only for the new kind of holding, and needs the site to be serving. |
| [S421](../bugs/S421.md) | Does a mask reach any other node? | No. Only the recovery nodes that the directory names get one. |
| [L430](../bugs/L430.md) | Is any key erased that was kept? | No. The case that erases is narrower. |
| [K420](../bugs/K420.md) | Can a key end early? | No. It only brings a sweep, which goes by each key's own expiry. |
| [S300](../bugs/S300.md) | Are facts lost if a run steps down after some steps? | No. A run that is not admitted has no standby to wait for, so its last batch goes to its disk. After a kill, the next run asks the recorder again. |
| S300 | Can an older deed replace a later one? | No. Steps begin once every recorder has answered, in the same order as before. The rest is given before any call is served. |
| [P420](../bugs/P420.md) | Does a commit hold half of a change? | No. It makes the tick's own writes sooner, all of them. |
| Part of [S420](../bugs/S420.md) | Can a reply leave unconfirmed? | No. Only the pause between entries changes. |

## Beside them

- L420's check counts the wraps that a recovery node has fetched. Nothing in it shows that the fetch is complete, so a node that is retired sooner could still take the last pads. Trying that later found [L560](../bugs/L560.md).
- A retry at a recovery node got new keys with no bad machine at all, once the site was back and its recorder had erased the facts. That is older than these commits, and is fixed with [W430](../bugs/W430.md).
