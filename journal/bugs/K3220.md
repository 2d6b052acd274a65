# K3220: the last keys of a backlog between sites can be collected past their lifetime

**Known issue.** If tens of thousands of one master's keys for another site expire at once, as they do a lifetime after a restart, that site serves the last of them until it has been told of each. That is at most ten minutes late.

**Found by** a model that fixed [K3094](K3094.md). It came with the fix of [P2820](P2820.md).

**Promise.** KEY18: an unread key waits for `key_lifetime_s`.

**Cause.** A destination cannot see a key issued, so it keeps one for ten minutes more than its lifetime, and the source tells it of the true end. That goes at the pace of the line: 307,200 keys took up to 265 s at 10 Mbit/s.

**Why it is open.** These were weighed on paper.

| Option | Why not |
|---|---|
| Tell of all at once, as 0.5.0 did | That is P2820: other pairs are refused and machines take over |
| The destination counts from when it hears of the key's owner | A restart of the source starts the time again. The destination would drop keys that are still promised, and lose them if the source then failed. |
| The destination asks the source about an old key that a call names | No message answers that a key is still good |

**The fix to try.** One message that says that every key up to some ID has expired. The destination then holds calls for those. It needs a new protocol.

**Test.** `nor_would_those_of_a_backlog_between_sites`, in `crates/lab/sim/tests/scripted/backlogs/bystanders.rs`.
