# A reply waits for its recorder's sync

## The problem

The manual says that the record of who got a key outlives one lost disk. A recorder held its copy in memory for up to 400 ms, so its crash and a lost disk at the node left none ([L1260](../bugs/L1260.md)). That is within the fault budget, and a blackout does just that.

## Options

The node already kept each entry until the recorder had synced it. That cannot help when its own disk is the one that is lost.

| | Design | The loss |
|---|---|---|
| Before | The recorder syncs within 400 ms | Shows |
| [Sync at once](../unfinished/L1260-sync-without-waiting.patch) | It syncs as the entry comes, and no reply waits | Still shows, for as long as its sync outlasts the node's |
| **Wait** | The same, and the reply waits | Gone |
| [Hold the confirmation](../unfinished/L1260-wait-for-the-sync.patch) | No confirmation counts until the entries before it are stored | Not run here. By reading, a slave's marked reply waits for no confirmation, and a new token would wait for two syncs in turn. |
| A third copy, in another witness's memory | | Not built: a blackout takes that too |

## Cost

Tidewater's `steady` in the simulator, seed 7, for 10 s, with no standbys or tokens. Syncs and messages are the whole network's, for each rekey of the last 6 s. The simulator is deterministic, so each ran once, before the last change under "What went wrong". Nothing was timed on real processes.

| Sync | Design | Syncs | Messages | Median, ms | p99.9, ms | Missed of 30,000 |
|---|---|---|---|---|---|---|
| 0.5 ms | Before | 2.13 | 5.56 | 1.40 | 4.88 | 0 |
| | Sync at once | 3.81 | 7.67 | 1.40 | 4.94 | 0 |
| | **Wait** | 3.81 | 7.67 | 2.14 | 5.76 | 0 |
| 10 ms | Before | 1.15 | 5.37 | 29.5 | 57.8 | 0 |
| | Sync at once | 1.31 | 6.47 | 30.0 | 59.3 | 0 |
| | **Wait** | 1.31 | 6.43 | 34.7 | 61.5 | 0 |
| 60 ms | Before | 1.15 | 5.36 | 129 | 203 | 118 |
| | Sync at once | 1.31 | 6.90 | 130 | 203 | 100 |
| | **Wait** | 1.31 | 6.88 | 134 | 208 | 148 |

Every miss was in the first 4 s. So syncing at once pays for every sync and message, and still loses entries. Waiting adds only a round trip to each call.
A site whose standby is in step pays nothing, since that has the entry in its commit.

## The backlog

A node with no recorder kept 100,000 entries, and dropped the rest. Its own trail has them all, but the core cannot read that, and a site's two machines number entries differently. So each 10,000 that leave memory become one record of their earliest and latest time.
The driver reads them back a page at a time (`Action::ReadTrail`). Release 0.4.0 reads that record as an empty sheaf, so it needs no new format.

## What went wrong

- **A reply waited for any entry about its key.** At a site with a standby, a client's second call then made the first wait for another commit, and rekeys with 70 ms syncs were late. A commit that waits for a standby now counts as a copy.
- **Pairs with a far recorder and slow disks were refused for good.** A round trip of 150 ms and a sync of 60 ms outlast a call, so [S460](../bugs/S460.md) spread from tokens to every call. Of 400 fresh seeds with slow disks, 6 failed where 2 had.
  A node with no recorder at all serves on, so refusing one with a late recorder would be perverse. After two late syncs at 75 ms or more, replies wait only for the confirmation, as before, and the same 2 seeds fail. The entry still goes at once, and is synced as it comes. That leaves [L1541](../bugs/L1541.md).
- **A slave's repeat was refused for good,** since it first waited 50 ms for evidence ([S1540](../bugs/S1540.md)).
- **A full line got sound recorders replaced.** A sync was timed from when its message was sent. Once every call asked for one, a lossy line saw 11 sessions where it had had 1, and 25 of 100 calls were served where 81 had been. A sync is now owed from when its message arrives.
  Two wrong guesses came first: that larger parts of the backlog filled the line, and that a call's entry queued behind a batch's.

## A far recorder

Letting replies go after two late syncs was a loss by timer ([L1541](../bugs/L1541.md)).

| Option | Result |
|---|---|
| Always wait, and refuse at the deadline | Every call is refused for as long as the layout stands |
| Answer late | Not built: every call is to be answered in 200 ms |
| Have `--check` refuse the layout | Not built: the map has no round trips or sync times, and both change |
| Issue the next call's keys ahead | Not built: it would serve every call, but enter keys that nobody has asked for |
| **Refuse, and keep the work for the next try** | Kept. The second try is served, with or without a token. |

At first a recorder counted as far only after two late syncs, as before. Each new session had to learn that again, and refused second tries meanwhile. Now its round trip alone decides, and that only costs or saves a try.
Then every call of a pair first waited for the confirmation, and only then looked for kept keys. A busy pair's other calls took theirs too late, were kept in turn, and 630 of 1,000 were refused. Now one call takes the kept keys as it comes. The search then found a later call overtaking it, so it is refused if a higher ID has left. On a lossy line that doubled the refusals, so kept keys are used only while the pair gets no new ones in time.
