# W1342: `report` miscounts a foreign slave's keys while a site's two machines run different releases

**Found by** the upgrade under load, which lacked about 40 and 20 of one pair's keys in two runs, after going back to 0.3.0.

**Promise broken.** "`keys` and `collected` count the keys that the node answered with" (`docs/history.md`).

**Trigger.** Alice gets 20 keys for the foreign Zoe, by calling her site's standby. Calls to the active machine are counted rightly. No key is affected.

| Active machine | Standby | Keys counted |
|---|---|---|
| 0.3.0 | 0.3.0 | 20 |
| 0.3.0 | 0.4.0 | 40 |
| 0.4.0 | 0.4.0 | 20 |
| 0.4.0 | 0.3.0 | 0 |

**Cause.** In release 0.3.0, the machine that runs the node counts these keys. Since the fix of [W1210](W1210.md), the machine that answers the call does (`note_exported`, in `crates/site/node/src/history/notes.rs`). So in a mixed site both count, or neither.

**Fix.** No later release [runs beside 0.3.0](../decisions/upgrades.md#after-040). That also ends what [W1083](W1083.md), [W1111](W1111.md) and [W1210](W1210.md) left beside it.

**Test.** `machines_that_start_among_an_older_releases_write_nothing_until_it_is_finalised`, on that release's folders.
