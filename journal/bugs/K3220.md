# K3220: the last keys of a backlog between sites can be collected past their lifetime

**Found by** a model that fixed [K3094](K3094.md). It came with the fix of [P2820](P2820.md).

**How it showed.** If tens of thousands of one master's keys for another site expired at once, as they do a lifetime after a restart, that site served the last of them until it had been told of each.

**Promise.** KEY18: an unread key waits for `key_lifetime_s`.

**Cause.** A destination cannot see a key issued, so it keeps one for ten minutes more than its lifetime, and the source tells it of the true end. That goes at the pace of the line: 307,200 keys took up to 265 s at 10 Mbit/s.

**Fix** (`stock/ledger/expiring.rs`). A source that finds over 128 keys due says how far the expired ones go, in one message. A call for any key up to there waits while the destination asks about it. The source ends an expired one before all others, so the slave gets its 400 at once. Any other is served.

The message alone would not do: a key below that ID may have been issued later, or been given longer since. Nothing is stored, and 0.5.0 skips the message, so it needs no `finalise`.

The destination does not wait in two cases. The first is meant, and the second is [K4041](K4041.md).

- The source has not answered for a second. A slave must get its keys while the source is down, and then they can be up to ten minutes late, as in every release.
- For a master that has moved or has a recovery node, in the 4 s after it has started, or has offered any key of that stock to a recovery node or a master's new home. That node may just have given the key to a retry ([L623](L623.md)).

| Option | Why not |
|---|---|
| Tell of all at once, as 0.5.0 did | That is P2820: other pairs are refused and machines take over |
| The destination counts from when it hears of the key's owner | A restart of the source starts the time again. The destination would drop keys that are still promised, and lose them if the source then failed. |
| Exact ranges, with no question | Pads and ready keys lie among the expired ones, and each rise of the lifetime would have to take ranges back |

**Cost.** Until 10 s after such a backlog has ended, a call for a good key below that ID waits a round trip, or a second if the source has just failed. No other call sends or waits for anything new.

**Tests.** `nor_do_those_of_a_backlog_between_sites` and the next two, in `crates/lab/sim/tests/scripted/backlogs/bystanders.rs`.
