# Seams in the core, store format 6, and one table of calls

## The problem

Every change to a protocol met the others in three files: one of messages, one of samples and a dispatch of 31 kinds, with 25 to 31 commits each in one release.
Nine public fields of `Env` said who held the node. Code for old stores lay in a dozen files. A call waited in one of five lists, most of them polled every 2 ms, and each place chose its own refusal.

## Messages

Each protocol has a file in `wire/`, its samples beside that, and its handler in `stock/end/`.

| Option | Result |
|---|---|
| Messages beside their handlers | The channel needs the message types, and the handlers need the channel, so modules would import each other |
| A second level of tags under `Stock` | A byte more for each message, which changes simulated histories |
| **One tag for the protocol, and one for the kind** | The same sizes. Full traces of 24 search seeds were identical to the release's but for the tags' names, and so was a history of 3,000 rekeys. |

A segment is now filled by its messages' real sizes, not by an estimate for each kind. That can move where a backlog of over 1 MiB is split.
`Record` stays one enum, since its order is the stored numbering, and something must keep those numbers apart.

## Format 6

`store/src/convert.rs` rewrites earlier records in the transaction that changes the format, which closed [A43](../bugs/A43.md). A reply that format 2 kept for a slave's retry becomes keys read under its token, so it lasts as those do, not for 3 s.

Two things could not be converted, and stay in the core. The tags of format 4's keys are in IDs that masters already hold, so a stock's terms still say whose those keys are. Format 2's device IDs are folded, not hashed, so no new fingerprint can be made from them.

## Calls

`WaitingFor` has twelve reasons, of which `enc_keys` can meet eleven. A refusal at the deadline and three metrics follow from it. A call is looked at again when there is news of its kind: from this node, from a peer, or of a reply.

- Looking at a call also repeats its questions to other nodes, so calls that wait for those have a timer of 10 ms too.
- News is not sorted by peer. So a queue rests for 4 µs for each of its calls, up to 2 ms, which keeps the worst case at that of the old poll.
- Orders that need key stay in their stock's queue, where the rules for fair shares are. They use the same enum.

With the table, none of 3,000 fresh seeds failed. Its cost in CPU was not measured.

[P3](../bugs/P3.md)'s script, on a machine that was itself overloaded, had 0 to 9 of 320 calls refused as `overloaded` in 8 runs of the release, and 2 to 23 in 10 runs with the table.
The shorter deadline was the first guess, but without it 5 runs gave 0 to 16. The cause was not found, and those builds differ from the release in other ways too.

## Not done

A key's life is still spread over several fields, and all peers share one ledger.
