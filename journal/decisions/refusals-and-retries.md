# What the audit on several machines changed

The [independent audit](../reviews/independent-audit.md) found five faults that the project's own checker had passed. It counts any
prompt 503 in a shortage as shed, whatever its reason, and its fault search excused the lost key. Each was first reproduced in
virtual time, and has a scripted test that failed before its fix. The restart in a minority is in [witnesses.md](witnesses.md).

## A lost key

A slave's connection broke before it read its reply, and its node was killed 13 ms later. The retry, under the same
`Idempotency-Key`, got 400. The node had kept the reply only in memory, so that the key would leave the disk within 5 s.

| Option | Outcome |
|---|---|
| Keep the key in the ledger for the 3 s | Not built. The source's copy would go 3 s later too, and miss the 5 s. |
| Store the reply in the lazy commit that erases the key | Dropped on reading it over. The source can be told that the key is finished before that commit, and after a crash would have it erased. |
| Store the reply, and erase the key once that is durable | 10 of 3,000 seeds failed. A crash between the two left the key on the disk, or gave it out again. |
| The same, and erase a loaded reply's keys on starting | Kept |

It costs a `dec_keys` with an `Idempotency-Key` one sync after its reply, and leaves its key in the files for about 4.4 s
of the 5. Calls without the header cost the same as before.

## The wrong reason, late

With both ends up and no path between them, 1,485 requests were refused as `peer_unreachable`, and the brief asks for a
shortage. Routing cannot tell a dead destination from one with no working link, so the source now asks it, and waits 40 ms.

Some of these refusals took 190 ms. The source was counting on a grant from the stock's reserve, which its witnesses were
not there to note. An overdue grant no longer counts.

## A first request after the destination lost its disk

About 1 in 15 was refused, up to a minute later. The source had a key's worth of stock left, and bound it in a session that no
longer existed. Nothing then seemed to be lacking, so a new secret was shipped only after the 250 ms that guard against a
replayed `Hello`. A waiting request now ships one at once, as it already did when the stock was empty.

## Several relays go silent together

A request has time for four shipments. With five or ten relays paused, all four could meet one, until their neighbours missed
their heartbeats 1.6 s later. The audit saw 64 such refusals. To provoke more, Tidewater was simulated with six groups of five
or ten nodes paused in turn, and 150 pairs with no stock starting within 2 s of each pause. Two draws of those pairs:

| | Refused, of 900 |
|---|---|
| As it was | 61, 57 |
| A relay costs more for each stall that it was on | 55, 48 |
| A hop probes a neighbour that is silent after a reservation, and reports it down a tick later (kept) | 15, 13 |
| Both | 17, 11 |
| The kept rule, with the later floors of [routing](routing.md#thin-supply-a-second-pass) | 19, 17 |

Those that are left fall in the first 0.55 s, and most in the first 0.2 s. Judging a probe sooner would catch some, but on two
cores a healthy node can go 100 ms without running, and a false report can leave a pair with no path.
