# The core's layers

## The problem

The core was one mutable object. 72 signatures took `&mut Site`, which reached everything. The part that answered requests and
the part that kept stock imported each other. Eight places built their own wait for a sync, and three flags were named `reconciled`.

## Options

| Option | Result |
|---|---|
| Layers that exchange only queued events, in both directions | Not built. A source routes, books and routes again within one turn, and each booking changes the levels that the next route reads. With queued commands, every lot of a large request would take the same path. |
| Calls go down, events come up | Chosen. Each layer's fields are private. The stock layer ends an order with one event, and never sees the service. |
| A trait for the stock layer to call the service through | Not built. It would have hidden the cycle rather than removed it. A pair's last ID moved into the ledger instead, which left nothing to call. |

Four simulated histories (`crashes`, `shortage`, `tampering`, and `lumpy` with loss) and the summary of 300 search seeds were
byte for byte the same after the split, at the first try.

## What it cost

The split alone took the core from 9,237 lines to 9,549: narrow interfaces need more signatures than one shared object does, and the
crate's page gained an example. Merging the failure detectors and the two ways to ship a secret took back 35. So the aim of a core
no longer than before was missed by 3%, before any feature was added.

A stock's own steps still share a `Context` of three references, because a step that ships needs the clock, the carrier and the ledger at once.

## One failure detector

`Reach`, `KeepAlive`, `nudge` and `Health` each kept their own times. All four came down to two facts: when the peer was last heard, and
when an answer from it is due. A suspicion is just a due time that has passed. Links and stocks now differ only in their patience.
This changed histories, so it went in alone, with the fault search.
