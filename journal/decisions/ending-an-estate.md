# Who ends a lost site's deeds

A recovery node ended deeds on its own evidence: its lifetime ([L780](../bugs/L780.md)), a holder's retirement ([L821](../bugs/L821.md)), or a site that lacked the key ([W610](../bugs/W610.md)). Its only question to a holder also shipped the key ([S601](../bugs/S601.md)).

Only the last option was built. The others were rejected on reading the code.

| Option | Verdict |
|---|---|
| Put the lifetime in each deed | Every stored seal covers `Facts`, so it would lose keys. A restart also renews a lifetime. |
| Take the longest lifetime ever heard of | It is still a timer, and the recovery node may never have had a session with the site |
| Never end a deed | Tokens would never be free, and wraps would hold up `retire-node` for ever |
| Ask with `Salvage` | It needs no new message, but ships every waiting key in each pass |
| **Ask for fates** | Chosen. It needs protocol 5, and no pad. |

| Deed | Ends on the word of |
|---|---|
| A wrap for a recovery node, whose keepers are in service | Either keeper, or a home at which it was read |
| Any other | Its destination, or its source if that is retired. With both retired, it ends. |

The site has no say in the first case, since it may have lost a deed that the recovery node has answered from.
At first a holder that had dropped a key 30 s ago, and had not heard from its source since, counted it as ended. That freed a live token ([W932](../bugs/W932.md)), so a dead site's old tokens now get 503 until it is retired.

The store's format stays 6. A folder's format rises only at a start, so a new kind of record would have had to wait for `finalise` and a restart.
