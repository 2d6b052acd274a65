# Renewing `mask.key`

**Problem.** Whoever had kept a finished key's wrap and pads could read it from the node's `mask.key` at any later time.

**Decision.** Masks form a hash chain, one for each **epoch**. A bundle's file is epoch 0. An older file gives every later mask, so a replacement from any bundle works, and operators do nothing.

| Part | Rule |
|---|---|
| The view | Has the epoch *e*, which never falls. No wall clock is used. |
| A wrap | Is under *e*, or under the file's first mask if that is later. The mask's name begins with its epoch. |
| The leader | Asks for *e* + 1 after 6 hours in which every keeper had answered, no wrapped deed was parked, and no key was under an epoch before *e*. Each recovery node must have stored *e* + 1 too. No key is wrapped anew, so it costs no link key. |
| Each machine | Rewrites `mask.key` to begin at *e* − 1. The active one waits while any key is yet to be unwrapped. |
| A recovery node | Is sent its masks for *e* − 1, *e* and *e* + 1, which replace those from an earlier view |
| `old-mask` | Is raised once an epoch has lasted for a day and a key's longest life, in one run |

| Option that lost | Against |
|---|---|
| A new random secret | A replacement from an older bundle or backup loses keys |
| Epochs by the clock | One machine's wrong clock erases what its partner still uses |
| Epochs by a key's serial | Serials follow the clock only at a start |
| Sending a recovery node the next mask, with no answer | One that was away for two epochs could open no key of a site that was then lost |
| A recovery node keeps each mask that a deed names | It was built, and its test passed without it. A site that is back holds such a key, and so its epoch, for as long as the pads last. |

## Limits

- The CA's key, a bundle, a backup, a read-only `mask.key` and the disk's free blocks still give old masks. No scheme can help that while an old bundle must open new wraps.
- A restart or takeover began the 6 hours again, and the alarm's day, until [K793](../bugs/K793.md).
- A recovery node keeps its last three masks once its home stops sending them.

[The review](../reviews/masks-and-callers.md) has the tests, and the cases past the fault budget.
