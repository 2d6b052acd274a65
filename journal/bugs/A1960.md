# A1960: a machine whose key's token is away hears of no revocation, and serves revoked applications over open connections

**Known issue.** Until the token answers again, a revoked master gets keys there, and a revoked slave collects those of masters at the same node. The command exits with 1 and names the machine. Stop that machine if the revocation cannot wait.

**Found by** a model testing keys in an HSM. [Another](../reviews/store-and-takeovers.md) found the slave's case.

**How it shows.** West's token hangs, and the operator revokes Alice and Dave, who both have a connection open there. East enforces both at once. Ten seconds later Alice still gets keys for east, and Dave collects a key of Carol's, who is at west too.

**Cause.** The operator's command and a neighbour's whole edition each come over a new connection, whose handshake needs the token. The connections between machines stay open and carry key, but not whole editions.

| Option | |
|---|---|
| Send a whole edition over the open connection | The fix. It must not hold up votes and key behind megabytes, which is why editions have a connection of their own. |
| Keep that second connection open | It doubles the connections, and fails if one breaks while the token is away. |
| Refuse all calls while the token is away and a later edition is known | Safe, but any change would then stop the site's good pairs. |

**Test.** `bugs/cases/a1960_revocation_awaits_a_token.py`.
