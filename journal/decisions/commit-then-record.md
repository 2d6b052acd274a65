# Commit, then record

**Decision.** Wherever there may be a recovery node or an heir, a deed that gives a key a token or pads goes to the recorder only once every member's disk has its commit.

## The problem

Deeds went to the recorder beside the commit, so that a reply waited for one sync and not two. That was sound while only the site acted on them, after sealing the recorder.
A recovery node answers retries from them too, and the site never hears of that. A standby that lacked the commit issued the same bits again ([K612](../bugs/K612.md)), and a site came back without a key that a master had ([L613](../bugs/L613.md)).

## Options

| Option | Result |
|---|---|
| A recovery node replays nothing | Not built. It drops a promise. |
| The site adopts the recorder's deeds when it returns | Not built. A plain takeover would still leave deeds at the recorder for keys that the heir issues again. |
| **Withhold the deed until its commit has ended** | Kept. `Facts::withhold` holds the changes of named facts, and tickets are released in order. Confirmations do not wait. |

A site with one machine and no recovery node keeps the old order, since its next run always fetches the deeds.

A call with a new token also takes no key until the recorder has confirmed the run ([W560](../bugs/W560.md)). So the order is confirm, commit, record, reply.

## Cost

At a site with a standby, a recovery node or a pledge that a standby has left ([K1502](../bugs/K1502.md)), a call that waits for a recorder's sync now waits for the site's first. So slow disks refuse such calls sooner: both syncs and a round trip must fit in the deadline.

[The commit order](commit-order.md) has since replaced this, but for keys within a guarded site and networks that are not finalised.
