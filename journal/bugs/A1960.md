# A1960: a machine whose key's token is away heard of no revocation, and served revoked applications over open connections

**Found by** a model testing keys in an HSM. [Another](../reviews/store-and-takeovers.md) found the slave's case.

**How it showed.** West's token hung, and the operator revoked Alice and Dave, who both had a connection open there. Ten seconds later Alice still got keys for east, and Dave collected a key of Carol's, who is at west too.

**Cause.** The operator's command and a neighbour's whole edition each came over a new connection, whose handshake needs the token.

**Fix.** No edition depends on a new connection, whatever keeps one from being made.

- While a dial to compare editions has not got through, the same exchange runs in a substream of the open connection. It moves to the new one if that comes.
- A substream has one chunk under way, sized so that votes and key wait about 5 ms behind it.
- News went only to contacts, and a second late. A machine whose key is in a token, or that has lost every contact, now asks one contact and one other connected machine every 200 ms.
- The command still exits with 1, since a neighbour's word is second-hand and the machine's own files were not sent. It says whether a neighbour sees the edition in force there.

| Option | Why not |
|---|---|
| Always use the open connection | A lost packet of a 120 MB edition would hold up votes, and one chunk at a time is slow on a long line. Release 0.4.0 and a machine whose key awaits approval need the other anyway. |
| A fixed window | 32 kB is a quarter of a second at 1 Mbit/s, and gives only 0.5 MB/s across 60 ms. |
| Keep a second connection open | It doubles the connections, and fails if one breaks while the token is away. |
| Refuse all calls while the token is away and a later edition is known | Safe, but any change would then stop the site's good pairs. |

**Cost.** A machine with a key in a token sends ten small messages a second. One that has no connection left is cut off, and serves on what it has, like any other.

**Tests.** `hsm::editions` has a node with a standby that is three editions and megabytes behind, and a machine with no contact left. `peers::substream` has the delays. `bugs/cases/a1960_revocation_awaits_a_token.py` has the slave.
