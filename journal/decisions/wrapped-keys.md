# Wrapped keys

**The rule.** A key between two applications of one node is on a second machine, or else in a deed at the recorder, under two pads and the node's mask. A lone machine wraps whatever lacks a sound wrap.
[The manual](../../docs/keepers.md) has the details.

## The problem

Such a key was the XOR of two shares, and each keeper stored a memo before the reply. Tokens had memos too. Nine open bugs came from that.

| Because | Bugs |
|---|---|
| A key had to be born from its shares, so no older key could get any, and none had a check value | [L33](../bugs/L33.md), [L66](../bugs/L66.md), [L76](../bugs/L76.md) |
| Memos were stored before the commit, not beside it | [P34](../bugs/P34.md), [P39](../bugs/P39.md), [P45](../bugs/P45.md) |
| The third mask needed a holder, with its own offers, reminders and retirement | [L101](../bugs/L101.md), [S100](../bugs/S100.md), [K30](../bugs/K30.md) |

A node that had lost its disk also had to ask every neighbour that it ever had, and a timer ended that wait.

## What each change gains

| Change | Gains | Costs |
|---|---|---|
| Deeds | A token outlives a restart ([W98](../bugs/W98.md)). With a recorder they replace memos, the census and the record of a lost disk. | An HMAC for each key. A node with no witnesses keeps neither tokens nor its own keys through a lost disk. |
| Wraps | One sync in a call, so no refusals at 85 ms syncs where there were 24% to 44%. Any key can be protected later. | 8 more bytes in each pad: 2.5 times a key of 256 bits, for 2 |
| No holders | No protocol for masks, and one disk fewer to rest on | The mask is never renewed |

Together the core and the store lose about 1,300 lines.

## Where the mask is

[Hybrid keys](hybrid-keys.md#keys-within-one-node) chose a near holder over a file, because a file cannot be renewed. The wrap changes that. It is random, belongs to one key, goes straight to the recorder under TLS and is erased with the key,
which is all that a held mask was. So the recorder is the holder now, and the file is one more thing to get.

| To read a key | With holders | Now |
|---|---|---|
| Where there was a holder | Both keepers and the holder | Both keepers, the recorder and `mask.key` |
| Where there was none | Both keepers and `mask.key` | The same, and the recorder |

The test of hybrid keys had to leave the holder out of its attacker. It now leaves out no node. One case is weaker: a recorder that is also a keeper, in a network that had a holder. Recorders that are no neighbours are preferred.

## Options that lost

| Option | Against |
|---|---|
| Store only the wrap, and unwrap at each start | A machine with the wrong `mask.key` would lose keys although its disk is sound |
| Load a deed as a key that lacks its bytes | It raises the stock's highest ID, and every lower key on an empty disk would count as finished at both ends. So deeds are parked. |
| A check value in the clear, so that pads have the key's own size | It is computed from key |
| Erase a key's old pads when it is wrapped anew | An old disk takes a finished pad for a finished key |
| Start a call again with new keys when its standby fails | A retry could meet either attempt. It waits for its first keys to be wrapped instead. |

## What the search found

With memos gone, 6 of 4,600 seeds failed, none of them among the 500 within the fault budget. In four the judge did not yet know that a recorder holds tokens, or that a returning standby takes its place.
In the other two an empty disk never learnt its last view, so it asked no recorder: its sole witness had been emptied too (2199023256825), or it started under a wholly new list (2199023257465, as in [S70](../bugs/S70.md)). Keepers needed no view. Settings now keep their former lists, which mends the second. The first is a limit, past the budget.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/keepers.md) leaves out.

A machine gets its deeds back before it serves again. Each is sealed under its key's tag key, and believed only once the key is back. Until then its slave and its master's retry get `catching_up`.

| A deed | Is |
|---|---|
| Whose key is finished, or whose seal is wrong | Dropped. Its token is free 3 s later. |
| That ties a token to a key of a node where the slave has never lived | Ignored by the retry, since a token can be guessed |

A key with a token leaves its deed on the node's own disk for 3 s too, so no restart frees a token early.

After a lost disk `west` gets the pads back as it does any key. If a pad has been altered, the key is lost, and never wrong. A key from an old disk waits until both keepers have said that its pads are unfinished.

`west` asks first the neighbours that it has two paths to, by their links' rates, and another every 40 ms. It replaces a marked pad if it can. With 80 ms of the call left, it settles for what it has.
`status` counts the key that two keepers' stocks have ready, or the quota where no pad is needed.

A lone machine wraps every key that lacks a sound wrap: one that its standby had, one from an earlier release, and one whose keeper has retired or whose mask has changed.
It begins 0.2 s after it is alone. The first 16 kB of keys go as normal traffic, and the rest as bulk. A retry's keys are wrapped at once, and it waits for that.

After 3 s a key takes one pad if it cannot have two and its pair allows that, and is marked from then on. The trail has a `resent` entry with the pads' paths.
A key has one copy until it is wrapped, and `one-copy` names the node itself after 2 s.
