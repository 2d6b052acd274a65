# A removal asks the nodes what it would lose

**The problem.** Commands guessed from the directory what a machine held. The directory knows nothing of recoveries, recorders or a gateway's copies, and a silent machine was taken to hold nothing.
So six removals lost keys or tokens with no `--force`: [L781](../bugs/L781.md), [L680](../bugs/L680.md), [L605](../bugs/L605.md), [W683](../bugs/W683.md), [L922](../bugs/L922.md) and [W705](../bugs/W705.md).

| Option | Verdict |
|---|---|
| Better guesses | Cheapest, but it misses the next role, as it had three times. |
| Hand everything to an heir before leaving | Needs no waiting, but is a new protocol, and a dead machine cannot do it. |
| Each machine reports what it stores for others | **Chosen.** |

Only the third was built. `GET holdings` now also gives a tally of the deeds that a machine stores, by source, keeper and heir. For a silent node, the machines that stay answer.
Silence, and the missing answer of release 0.3.0, refuse the removal. `replace` of a dead machine needs none of this, since its successor is sent everything. So one can be replaced while another is dead.

**Cost.** The tally walks every stored deed on the node's own thread, once for each question. A stopped node with a standby keeps the keys within it on its two disks alone, so no other can vouch for it.

**What still rests on the directory.** Which nodes may have served an application (`homes_of`). It errs towards too many.
