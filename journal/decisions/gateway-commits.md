# Fewer commits in a row across a gateway

**Problem.** A rekey with a token waited for nine commits in a row, so 20 ms syncs made half of them late ([P530](../bugs/P530.md)). The aim was four. **It now waits for seven.**

| In turn | Commit | Why it cannot join the one before |
|---|---|---|
| 1 | The master's node issues the key | |
| 2 | Our gateway collects it, and stores its row, ID, token and `exported` entry | No other node acts on a commit that its node may lack |
| 3 | Their gateway issues a pad, and registers the ID | No key leaves before its ID is stored |
| 4 | It records `imported` | That names the pad. A row that outlived it would give out a key that no trail explains, since a repeat records nothing. |
| 5 | Every holder stores the row | |
| 6 | The slave's node hands over the pad | |
| 7 | It stores the claim | A call that is refused must claim nothing |

## What changed

- **The row and the rest go beside the collection.** That was also the check that the IDs are the pair's, without which one node could register another's. A look at the core now checks their tags first, and needs no commit. If it cannot, as at a standby, the old order holds.
- **The other holders get a row as the gateway stores its own.** They are asked again afterwards, as before, so every verdict is reached as it was. That costs one more errand for each.
- **A book's commit stays open for a twelfth of a sync,** up to 3 ms. A book has one commit at a time, so a token's job had made the row's wait for two. The collection had hidden that.

## Figures

Two networks of four nodes, on two cores of a very busy host, with files in memory and every sync slowed. One caller made 40 rekeys with tokens at each setting, and checked each key. The builds ran alternately.

| Syncs | | Before | After |
|---|---|---|---|
| 10 ms | Median rekey, ms | 111, 108, 112 | 91, 93, 92 |
| 20 ms | Median `enc_keys`, ms | 153, 156, 157 | 120, 120, 118 |
| | Median rekey, ms | 197, 206, 201 | 167, 166, 164 |
| | Refused, and late | 3, 17; 3, 20; 5, 21 | 0, 2; 0, 3; 0, 2 |
| 30 ms | Refused, and late | 40, 0 in each | 10, 30; 10, 30; 4, 36 |

Without the gathering, `enc_keys` took 133 ms at 20, in one run. The first two changes were not timed apart, and nothing was timed under load.
