# Witnesses keep where a trail ends

## The problem

`audit verify` passed trails that had lost their end ([W1263](../bugs/W1263.md)) or all that came before a new disk ([W1492](../bugs/W1492.md)). A hash chain shows neither. Only another machine can.

## Design

Each machine gives its **tip** to every machine of its witnesses, which first returns the last that it holds. A trail that lacks that one records `rolled-back`, and only then gives the next.
A run is **witnessed** once most of those machines have done so. Any two majorities share a machine, so the run has then met every tip that an earlier run had noted.

| Question | Chosen | Not taken |
|---|---|---|
| How tips travel | A connection of their own, between daemons | In the views' messages. The core knows nothing of the trail's hashes, and each event would need a view. |
| Who compares | The machine, so that the loss is in the trail and every export | `verify`, from each witness's export. That is no use for one machine's exports. |
| How an export says "unknown" | An `unwitnessed` event, entered only if the trail is read too soon | A field in the signature, which 0.4.0's `verify` would refuse. An event at every start, which nearly none needs. |
| Who owes nothing | A machine with a new storage key whose predecessor's certificate is revoked | Any with a new storage key, which was W1492 |
| What waits for a note | An order, for up to 1 s | Refusing an order that no majority notes. `take-over` and `thaw` are for just that case. A change of configuration need not wait, since a restored machine enters it again from its files. |

None of the others was built.

## Cost

A note is one TLS handshake and two round trips to each witness machine, a fold here, and two syncs there. A machine sends one at each start and order, one for a reader who is ahead of the last, at most one in 2 s while it records other events, and otherwise one in 10 minutes. No call for keys waits for any. That was not timed.

## What no machine can know

- A run that reached no witness and no partner looks like a machine that stayed off. While it lasts, `verify` fails its exports.
- A copy of the disk from after the last note looks like a crash at that moment. With witnesses in reach, it lacks no event that a reader has had, since each page waits for a note of its events. It can lack up to 2 s of unread `refused` and `role` events, for which nothing waits, and of a gateway's, which a second trail has.
- A witness that lies can make a machine record `rolled-back`. It cannot hide a loss from the others.
- Nothing is noted before `finalise`, when only the partner keeps a tip, as in 0.4.0.
