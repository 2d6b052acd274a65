# Whether a SKIP slave takes one path

SKIP cannot mark a key, so a master must be refused a single-path key that its SKIP slave will not get. Nodes learnt who uses SKIP from each one's first call, and every key from before the news was a loss ([L21](../bugs/L21.md), [L648](../bugs/L648.md), [L673](../bugs/L673.md), [L1100](../bugs/L1100.md)).
Now the enrolment says it, and SKIP serves nobody else. What had to be decided was the upgrade, since release 0.4.0 served routers with neither flag. Only the last option in each table was built.

| Who knows the old callers | Verdict |
|---|---|
| The operator, who sets the flags before the upgrade | Release 0.4.0 does not show its list, and a forgotten router would stop |
| The stored list, for ever | Its races stay for those callers, and `export` would not show their terms |
| Each daemon reads the list at its start, and the core forgets it | A machine that loses its disk before `finalise` would shut its routers out |
| **The core keeps and spreads the list until `finalise`, which signs it into the directory** | Chosen. The same edition raises the formats and sets the flags. |

| A new caller with no flag, before `finalise` | Verdict |
|---|---|
| Serve and note it, as 0.4.0 does | All the guessing stays, and one that first calls during `finalise` is served and then shut out |
| 401 | A node with an empty disk would say that of a caller that it has yet to hear of |
| **503, and the status names it with the remedy** | Chosen |

- `finalise` changes nothing until each node has given its list, since a node that has just started has none to give. `approve` asks again.
- `apply` leaves the flag if a network file still lacks both, as it leaves a cap that a command has set. Otherwise the first `apply` after the upgrade would stop every converted router.
- `refuse_single_path` is what 0.4.0 did for a SKIP caller, with one difference. An application that has called by SKIP and is also a master by ETSI 014 got marked keys there, and is now refused them. `finalise` prints each name.
- Nodes forget the list a minute after `finalise`, since a standby may admit a call by the earlier directory.

**A wrong guess.** The core first answered a known caller at once. The simulator's judge called that a reply without a second member's word, so it takes the usual path, and the daemon remembers the answer.
