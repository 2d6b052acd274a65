# Marking a key that a retry may have fetched over one path

A moved master's retry fetches its key from the destination. If only one path is left, the key takes that, and only the copy that it came from is marked. Any other copy, or an older one, could then be served with no mark ([K1002](../bugs/K1002.md)).

| Option | Result |
|---|---|
| The new home tells the source, and the source asks each later home before it sends the key again | Built for release 0.4.0. Two lost disks or one old one still lose the mark, and a silent home leaves lost keys with one copy ([L1310](../bugs/L1310.md)). |
| Wait until the source has stored the mark | Not built. The source is the lost site. |
| A retry never fetches an unmarked key over one path | Built, and dropped. See below. |
| **Mark each copy that cannot know, as it leaves** | Chosen. All 400 seeds that lose a site pass, and every scripted test. |

**Why not refuse.** That was expected to cost a few retries while a ring is broken. But a lost site on a ring is a broken ring, and a recovery node next to it has one path. A master that retries until it is answered then never gets a key again.
In 20 of the 200 seeds from 21990232555520, a pair had no key 10 s after its site was lost, which breaks the promise of a recovery site. About twenty scripted tests failed likewise. The change was four lines: `salvage` passed `false` for `one_path`.

**What marking costs.** A false mark is safe, since a pair that refuses one path is exempt, and [every other slave](skip-terms.md) can collect a marked key. A moved slave's keys were already marked on a holder's silence. It touches only keys that wait across a move, and those only if their destination has restarted or their master has come back.

The rule is applied by the destination and by the source. Either alone leaves a case: the source may have been off during the move, and a destination with an empty disk may have yet to hear of a recovery.
