# Recording beside a standby

**Decision.** A site with a standby also keeps its tokens at a recorder, and wraps the keys within it. It waits briefly for both, and refuses no call for want of either.

## The problem

A fire took more from a site with two machines than from one with one ([L782](../bugs/L782.md)).

## Options

| Option | Result |
|---|---|
| Guard every site | Not built. A plain cut would stop a covered site. |
| Record and wrap only after the reply | Not built. A fire would always take the last calls. |
| Name a recorder beside every standby, and replace it as a lone machine does | Built first. It failed three scripted fault tests. A site whose own line flapped changed roles, a hand-over missed a rekey, and a spreading cut gave a key over one path. |
| **Name one once the run has a token or a wrap, and replace it only after 1.5 s in which other witnesses answer** | Kept |

Such a recorder fences nothing, so a takeover does not seal it, or wait for it. Only a disk that is below the view's base must fetch its facts, though [any restart tries](../bugs/W1030.md).
One that has been replaced is needed only by a disk from before the last commit at that time, since deeds follow their commits.

A call waits up to 40 ms for pads, and for the recorder until 60 ms after its commit began. So a slow disk has the whole deadline, as before.

## What else failed

Wrapping a backlog took the link key that its moved slave needed to fetch it. Beside a standby, such keys now stay bare.

Of those three tests, the hand-over turned out to be an [older bug](../bugs/P1031.md). The other two use no token, so they now name no recorder. With one forced on them, the flapping line passes, but one of the spreading cuts still gives a key that is marked as single-path. That has not been traced.
