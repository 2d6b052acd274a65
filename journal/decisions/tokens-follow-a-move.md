# How a token follows its master

A retry got new keys after `move`, `evacuate` and `evacuate --back` ([W786](../bugs/W786.md)). Only the last option in each table was built. The others were rejected on reading the code.

| Option | Verdict |
|---|---|
| Ask the former homes at each call | Every call with a token would depend on them for ever |
| Ask only the last home | It may be dead, or have been left before it had the earlier ones |
| The command carries the tokens | A new home that loses its disk could not get them again |
| **Each home fetches the deeds once, and stores how far it has them** | Chosen. The keys then come as they do to a [recovery node](ending-an-estate.md). |

- A former home answers once a commit from after it knew of the move has been witnessed. So its standby has those deeds, and no other run has led since.
- A home hands on what it was given. Otherwise a site that is off for repairs would stop its masters at their next move.
- A master's recovery node fetches them ahead of need, so a recovery waits for no former home.
- IDs rise from stay to stay. So where two stays have one token, the higher IDs are the later answer.

## A home that is off

| Option | Verdict |
|---|---|
| Wait until it is back or retired | `--stopped` would restore no client that sends tokens |
| Wait for a key's lifetime | The same, for an hour |
| The new home asks the witnesses for the recorder | It cannot tell a home that was vouched for from one that it cannot reach |
| **The command names the recorders that answer it** | Chosen. The stay has the list, which may be empty. The home itself is asked until it is back. |

With an empty list, or a recorder that is given up, a retry looks exactly like a new call. It first got new keys. Now every token of that master is refused until the home is back or retired, or for a key's lifetime ([W786](../bugs/W786.md)).

## Beside release 0.3.0

That release gives no tokens, and a history has no dates. To refuse until `finalise` would stop every master that has ever moved, for the whole upgrade. So tokens follow from `finalise` on, those of earlier moves included.
