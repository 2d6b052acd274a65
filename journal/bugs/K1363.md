# K1363: a standby takes a used pad for a ready key

**Found by** the fault search, in seed 10995316290907, which has slow disks.

**Promise broken.** No key bit is used twice.

**How it showed.** At 7.469 s, node 5 sends a wrap to keeper 4, while its standby's disk is slow. It is cut off at 7.508 s. At 8.117 s the standby renumbers the pad that keeper 3 holds, as it does a ready key. The site then loses a disk and takes the wrap back from keeper 4, and only then does the judge see it.

One plain kill is enough, given a standby, a pair within the site, and a keeper whose round trip is 3 ms or more. In 10 of 50 scripted kills, pauses and cuts, used pads hid a second key, or went to an application as its key. The judge passed all ten, since it read no deposits.

**Cause.** A standby inherits a far stock's ready keys by a pledge. Taking a pad holds back that stock's messages until the pledge has changed. But a wrap uses two pads, and its deposit left at once through the other keeper's stock.

**Fix.** Wherever there may be an heir, the [outbox](../decisions/outbox.md) holds a deposit until every member has stored its commit. The judge reads deposits.

**Cost.** By reading, no further sync or message. A keeper's sync follows the site's, where it ran beside it. A call waits for that at a guarded site, beside the recorder's sync, and while a standby joins or leaves.

**Test.** `an_heir_uses_no_pad_of_a_wrap_that_a_keeper_has_been_sent`, in `scripted/standbys/pads.rs`. Beside it, the judge catches the planted bug.
