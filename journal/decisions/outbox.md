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
| A deed with a new token or pads | `store_alone`, which writes the only record that can hold them, sees that they have changed |

Only the journal makes a `Pending`. It makes every `Stored` too, but for the answer to a naming with no key left, whose constructor checks that.
A message that waits for heirs asks for no sync, since a write that gives a key an owner or pads is always hurried.
A numbered commit order can replace each wait with a position, and leave the senders alone.

## What no type holds

The types say that a message has waited for some commit. They do not say that it was the right one.

| Way round | Who uses it |
|---|---|
| `Pending::hold`, `Stored::map` and `Stored::vouch_for` tie any value to a wait, even an old one | Grants, namings and replies, each for its own write |
| `once_hurried_reach` covers no write that was not hurried | Only the outbox |
| `Env::out` is open, so an `Output::Send` or a reply can be pushed by hand | Only `Env::send` and the channel's private `seal` push a packet |
| The table can list a kind wrongly | Planted bugs check `Owners` and `Keep` |
| A deed that is told between a change of token or pads and its `store_alone` is not withheld | Nobody: both writers store the key in the same step |
| `believe` marks a recalled token or wrap as old, so its deed does not wait | It came from a recorder or a keeper |

Nothing in the table holds these. Each was read.

| What leaves | Why it is safe |
|---|---|
| Any other deed, and trail entries | They go beside their commit, so that a plain call takes one sync. An heir acted on such a deed ([S1501](../bugs/S1501.md)), and no longer does. |
| `Renumber`, and the end of a pledged key | The whole session waits for the pledge's withdrawal, at its one flush. |
| Votes, `Recorded`, and a standby's `synced` | Each checks its own disk's write number. |
| `HasMask`, `EraseMasks`, `Tokens`, `Bequeathed` | Each checks a `Pending`, or what is withheld. `EraseMasks` did not ([L1500](../bugs/L1500.md)). |

## A wrong guess, and what lost

A standby seemed unable to join during a held commit. No view names it while the active machine's disk hangs, so the first try staged nothing. But one does as the hang ends, before the next commit has reached the standby ([K1502](../bugs/K1502.md)).

Withholding every deed with a token or pads would need no state. It was not built, since each later change, such as a reading, would wait for two syncs in turn.

Costs were reasoned, and not counted in the simulator.
