# Renewing `mask.key`

Whoever has kept a finished key's wrap and pads can read it from the node's `mask.key` at any later time. [The patch](mask.patch) ends that, and has its manual. It has had no independent review. Apply it with `git am -3`.

## Design

Masks form a hash chain, one for each **epoch**. Today's file is epoch 0. An older file gives every later mask, so a replacement from any bundle works, and operators do nothing.

| Part | Rule |
|---|---|
| The view | Has the epoch *e*, which never falls. No wall clock is used. |
| A wrap | Is under *e*, or under the file's first mask if that is later. The mask's name begins with its epoch. |
| The leader | Asks for *e* + 1 after 6 hours in which every keeper had answered, no wrapped deed was parked, and no key was under an epoch before *e*. It looks 32 times in those hours. No key is wrapped anew, so it costs no link key. |
| Each machine | Rewrites `mask.key` to begin at *e* − 1. The active one waits while any key is yet to be unwrapped. |
| A recovery node | Is sent its masks for *e* − 1, *e* and *e* + 1, which replace those from an earlier view |

It changes the bytes of a view, of `RecoveryMessage::Mask` and of `Record::Mask`, and the masks' names. **Once protocol 4 and store format 6 are released, it needs a migration.**

| Option that lost | Against |
|---|---|
| A new random secret | A replacement from an older bundle or backup loses keys |
| Epochs by the clock | One machine's wrong clock erases what its partner still uses |
| Epochs by a key's serial | Serials follow the clock only at a start |

## Limits

- The CA's key, a bundle, a backup, a read-only `mask.key` and the disk's free blocks still give old masks. No scheme can help that while an old bundle must open new wraps.
- A restart begins the 6 hours again. A neighbour that has not answered this run stops renewal until it is retired. No alarm says so.
- A recovery node keeps its last three masks once its home stops sending them.

## What has run

All of it was on top of the callers' patch.

| When | Run | Result |
|---|---|---|
| Before the last rebase | All 647 scripted tests; the unit tests of the core, configuration, node and store; the process tests `hybrid::` | Passed |
| | The search, 2,000 seeds from 7310000, with `mask_s` set to 1 in `search/draw.rs` | None failed. Trials that set their own limits kept 6 hours, and renewals were not counted. |
| | 1,000 lost-site seeds from 21990233286520, with no renewal | 21990233286704 hangs |
| After it | Clippy on every target; 73 scripted tests of masks, keepers and recovery | Passed |
| | 600 lost-site seeds from 21990233287520, with `mask_s` set to 1 in `search/sites/mod.rs` | 21990233287547 hangs |

Four scripted tests, two unit tests and one process test are new. The process test starts from a file at epoch 7, so no real process has renewed by its timer. The tests' attacker now takes the mask of each wrap's epoch.

**Not run:** the other process tests, the fuzzers, the views' model, anything under load, and the new tests against a planted early erasure.

## The two hangs

Both seeds also hang on a build without either patch (`keybraid search --seed N`). In each, the recovery node's disk is emptied while the site is cut off. The pair within the site then gets no keys for the last 30 s, although the site is back.
The likely cause, not confirmed: `poll_recoveries` sends masks only while `guard` is set, and a recovery ends that. So the recovery node never gets its mask again, and a retry waits for it. They have no bug page yet.

## Next

1. Confirm that cause in a scripted test. Send masks to every node of `nodes_for`, recovered or not, and hold renewal while a recovery node may need an old one.
2. Review two cases: a takeover by the operator's word from an old view, whose wraps the partner's file cannot open until the bundle's is put back; and a false view with the last epoch, which ends renewal.
3. Draw a short `mask_s` in the search, count renewals in its coverage, and plant an early erasure.
4. Fuzz the file's new form, raise an alarm for a stalled renewal, and run CI.
5. Move the design to [wrapped keys](../decisions/wrapped-keys.md).
