# L3881: an old disk ended keys before it had heard of a rise, if the slave's node was silent for a few seconds

**Found by** a model testing the fix of [K2441](K2441.md). No release has it.

**Promise.** KEY21, that a rise holds for waiting keys. Its exception lets a rise be lost with the disk and settings of the master's node. But [L70](L70.md) confines that to a slave's node that is silent for a whole former lifetime from the restart.

**Steps.** With a lifetime of 20 s, Alice takes 190 keys in 19 s. Copy west's folder. Raise the lifetime to 300 s everywhere. Restore that copy and start west, while east is down. Start east, and Bob collects.

| East is down for | Keys that get 400 | Before that fix |
|---|---|---|
| 0 s, the control | 0 | 0 |
| 2 s | 2 | 0 |
| 8 s | 61 | 0 |

Each is one run. It also showed with only the disk restored, where a fall had followed the rise, in 2 of 2 runs. Retries then got new keys.

**Cause.** An old disk takes the other end's longest lifetime once it has heard that. A restart used to give each key a whole lifetime for this. Then `Terms::expiry` (`core/src/stock/ledger/terms.rs`) gave it only what was left when the copy was made. West ended it, and had east erase it.

A first fix covered only disks that the witnesses had shown to be old. An idle node has them note a commit every 4 s, so a copy from just before the rise passed for current, and a script still showed the loss.

**Fix.** Silence is no word that there was no rise.

- A source ends no key that it has loaded until its disk has been judged, and it has heard the key's destination or each of its keepers (`Ledger::may_expire_at`). A disk that is known to be old waits for the key's age.
- That wait is over a lifetime after the start, as in 0.5.0, or a lifetime after the key's own end if that is sooner. So restarts do not add up.
- It only puts off the ending. No retry, recovery node or gateway is promised that time, since one message can end it. The first fix did promise it.
- The witnesses note a rise at once, so a copy from before it is seen to be old. That covers a rise that has come and gone.

**What failed.** A patch added the wait to `Terms::expiry`, and three tests found keys kept too long. By reading, nothing looked at the keys again once the other end was heard, and a key within a site with no keeper waited for a peer that it did not have.

**Cost.** If its source restarts while its other holder is silent, a key can outlive its end by up to a lifetime. Meanwhile its stock is scanned once a second, and a retry for it gets 503. A rise costs one round of the witnesses.

**Tests.** In `crates/lab/sim/tests/scripted/delivery/ages.rs`, between sites and within one: `an_old_disk_waits_to_hear_of_a_rise` for the first fix, and `so_does_one_that_nobody_knows_to_be_old` and `the_witnesses_note_a_rise_at_once`, which both failed without the second. The test after them has the bound. The script that showed it holds, and of 1,500 fresh seeds one failed, as it had before ([K4040](K4040.md)).
