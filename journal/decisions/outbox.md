# A message waits by its kind

**Decision.** No sender chooses whether a message waits for a commit. One table does, in `outbox.rs`.

## The problem

A send was immediate unless its caller remembered a `Pending`. Three did not: [K612](../bugs/K612.md), [K1363](../bugs/K1363.md) and [L1493](../bugs/L1493.md).

## Options

| Option | Result |
|---|---|
| A `Pending` at each forgotten send | Built first, for K1363. The next sender can forget too. |
| Every message waits for a commit | Not built. Binding, checking and relaying would each wait for a sync. |
| Split each message enum by what it waits for | Not built. Variants are the wire format, and some kinds wait by their contents. |
| **One exhaustive table, at the only way into a stream** | Kept. A new kind does not compile until it is listed. |

## The design

| What leaves | What holds it |
|---|---|
| A session's message | Its outbox: for nothing, for heirs, for a commit, or for the witnesses |
| One that has waited beside its secrets, as a grant does | `send_stored` takes a `Stored`, which the journal gives for a `Pending` |
| A packet outside a session | `Env::send` takes only the kinds in `Unsealed`, or a `Stored` |
| A reply with keys | `Step::Answer` takes a `Stored` |

`Stored::without_write`, `Env::send_sealed` and a default `Pending` get round that, in so many words. A message that waits for heirs asks for no sync, since a write that gives a key an owner or pads is always hurried.
A numbered commit order can replace each wait with a position, and leave the senders alone.

## What no type holds

Each was read.

| What leaves | Why it is safe |
|---|---|
| A deed with a token or pads | `withhold_deed`, which its two writers must call. It does not count a pledge that outlasts its standby, as `may_have_heir` does. |
| Any other deed, and trail entries | They go beside their commit, so that a plain call takes one sync. An heir acted on such a deed ([S1501](../bugs/S1501.md)), and no longer does. |
| `Renumber`, and the end of a pledged key | The whole session waits for the pledge's withdrawal, at its one flush. |
| Votes, `Recorded`, and a standby's `synced` | Each checks its own disk's write number. |
| `HasMask`, `EraseMasks`, `Tokens`, `Bequeathed` | Each checks a `Pending`, or what is withheld. `EraseMasks` did not ([L1500](../bugs/L1500.md)). |

## A wrong guess

A standby that joins during a held commit might inherit a stale pledge. With a hung disk, no view named it, so that was not staged. The outbox counts stored pledges all the same.

Costs were reasoned, and not counted in the simulator.
