# A gateway asks the core about its pads, and stores what it owes

**Problem.** Testers found 28 bugs in [gateways](gateway.md). Most had one of two roots. A book guessed at its pads' lives, by its own clock and with no word of revocations
([L784](../bugs/L784.md), [W663](../bugs/W663.md), [S661](../bugs/S661.md)). And what was owed to a peer lived in memory for 10 s, or was never sent ([A662](../bugs/A662.md), [W670](../bugs/W670.md), [L679](../bugs/L679.md)).

## Rules

1. **The pad decides whether a key lives.** The core is asked before a row is forgotten, and before an old one is called `relayed`. A void ends the pad.
2. **A duty is stored before it is begun,** names its keys or their highest pad, and is repeated until it is done. Each pair has its own queues.

## Options

Only the chosen ones were built, so the others have no figures.

| Question | Option | Verdict |
|---|---|---|
| Who decides a void | Only the core, with no claims in the books | The cleanest. But a node of 0.3.0 needs claims until it is upgraded, and so do its rows, so there would be two sets of rules. |
| | Claims give the verdict, and the pad is ended too | Chosen. An ended pad let the claim's rule be [relaxed](../bugs/L660.md). |
| Who ends the pad | The slave's node collects it | It fails while that node is down, and the trail would say `delivered` |
| | Its source gives it up | Chosen |
| Damage | A one-time MAC from more pad | 16 more bytes are half as much link key again for a 256-bit key, which caps and guarantees would have to allow for. The longest key has no room, and 0.3.0 refuses a longer pad. |
| | A MAC under the pad itself | It puts a function of the key in a file that is not secret |
| | A checksum | Chosen. It does not stop [forgery](../bugs/W790.md). |
| New columns | In `keys` | Release 0.3.0 could no longer write a row, so there would be no way back |
| | In a table beside it, emptied if 0.3.0 has run since | Chosen |
| A revocation | A void of all | A late copy ends the new holder's keys |
| | Voids that name every remembered ID | Chosen. A pair that rekeys each second has 7,200, which take 15 s. |
| The peer's lifetime | An extension | Its name needs an enterprise number, and one peer refuses any that it does not know |
| | The acknowledgement's `message` | Chosen |

## Beside release 0.3.0

No format has a new number. Errands have new members, which 0.3.0 skips, and new tasks, which it refuses. A refusal counts as silence, so the call gets 503 or the row is kept.
A fix holds once the pair's gateway and home both run this release.
