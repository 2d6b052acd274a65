# L235: a wrapped key was lost if its node and its recorder both failed it

**Found by** the fault search.

| Seed | What happened | Where the deed was | Under 0.2.0 |
|---|---|---|---|
| 20012010 | The node and its recorder were emptied together | On a former recorder's disk for 0.2 s more. It had been released, and had dropped the deed from memory. | The one keeper had the share |
| 8796113023222, 2199043257368 | Both lost their disks. The search [excuses](T230.md) that. | Nowhere | The search passed, with shares at the keepers |
| 4398066512103 | Every node went back, and then this one went to a disk and settings of the history that was left | Whole at the recorder. The sole witness of those settings knew nothing of its view. | The keepers had the shares |

**Cause.** A key needs its deed as well as its pads, and only the last view said where that was.

**Fix.** The keepers have the deed too, as a [deposit](../decisions/deposits.md), and every run asks them whatever its view says.

**Tests.** `crates/lab/sim/tests/scripted/keepers/deposits.rs`.
