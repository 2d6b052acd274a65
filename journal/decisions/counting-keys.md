# When a key counts in the history

**Problem.** `report` counted keys as the node answered with them. An answer is not stored, so each run, home and gateway had to guess whether an earlier one had counted. That gave [W725](../bugs/W725.md), [W1210](../bugs/W1210.md), [W1212](../bugs/W1212.md), [W1264](../bugs/W1264.md), [W1321](../bugs/W1321.md) and [W1342](../bugs/W1342.md). In the simulator, 30 hand-overs with syncs of 40 ms gave 603 collections for 600.

**Chosen.** Count the steps that the ledger stores once: a key's issue, and its first being put in a reply to its slave. The journal lets a count go when that commit is durable, or as the run ends if the partner is still in session. The same test gives 600.
A reply that is dropped unsent takes the key's stage back, and so its count. Keys that end without reaching their master are counted apart, as `unseen`.
The list of uncounted keys is gone, with the fence's part in it and the tests for a new run and a new home.

| Other option, none of them built | Why not |
|---|---|
| Tell the core how each call across a gateway ended | The gateway has finished the key by then, and it is one more unstored word |
| Count a collection when its reply has been written | That word is lost at a hand-over, which is W1321 the other way round |
| Count as the commit is sent | A machine that is cut off counts keys that its successor counts again |
| Count `expired` keys in place of `unseen` | It does not say what masters got, and misses a gateway's refusals |
| Keep the whole old count until `finalise` | It keeps every special case. Only a foreign slave's keys were counted by one machine for the other, so only those keep it. |

**Later.** That left a takeover's commits under way, a key that is sent again, and a gateway's refusal under a token. [W1264](../bugs/W1264.md) has their fixes. The third is the first option above after all: under a token the key outlasts the call by a minute, so the word can be stored.

**Last.** Three cases depend on a machine that may never answer again. Each guess is wrong in some run, so the report gives a bound, `in_doubt`. Exiting with 1 instead would fail every report for 30 days after a move. Counting from the audit trails would be exact, but they last days and the history 400, and that was not built.
A first form doubted only as a machine gave its node up. The test showed that one which is cut off never does, so the journal doubts any count that has waited for 0.5 s.

## Finer rules

[The manual](../../docs/history.md) of release 0.5.0 leaves these out.

A count is `in_doubt` after a commit whose fate a machine never heard, for a key that its slave may have had at a former or failed node, or after a refused call for a foreign slave whose master has moved.
