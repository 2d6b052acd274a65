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

## Copies of a wrap

A wrap's deed also travels with its master's tokens, and no node updates those copies. They overwrote a later wrap ([L3023](../bugs/L3023.md)), forgot a reading ([K3021](../bugs/K3021.md)) and revived a finished key ([K3024](../bugs/K3024.md)).

**The rule: a copy is no authority on its key.** It gives way to a later copy, and to a source that has seen the slave off. The key ends with its pads, so whoever ends the key has those erased. No format changes. Only this was built.

| Option | Verdict |
|---|---|
| Leave the wrap out of a token's copy | The seal covers it, so no holder would ship the key |
| Mark such copies, and never open them | It needs a new field. An estate from an earlier recovery is as stale, and the pads would outlive the key. It would also lose keys that such a copy saves today. |
| Take absence from a whole estate for an ending | It covers no evacuation without a recovery, and the pads stay |
| Wait briefly for the source's word | A far or paused source would still give the wrong answer |
| End the deed at once, and tell the keepers once | A restart, or keepers that are down, would leave pads that a later copy opens |

A retry away from the slave's home ([P2502](../bugs/P2502.md)) could have fetched the key from that home. But its guest knows nothing of withdrawals, and has no tag key to check a token's seal. Fetching the pads keeps the keepers as the one authority on endings and marks.
