# When to bind a key

## The problem

An acknowledged key must survive a crash of either end, so both nodes must hold it durably before the master
gets it. The first design did that on request: `enc_keys` cut a key, both nodes synced it with the pair's
names, and `dec_keys` synced the delivery before replying. It passed `steady` at the first try, but its nodes
used 4.1 cores of a quiet 8-core virtual machine, and on 2 cores it missed 23% of rekeys. The profile was flat.
A rekey cost 2 syncs, 4.5 messages and 18 context switches, and each wake-up about 50 µs.

## Options

| | Bind on request (`f181e46`) | Bind ahead (`6ed1574`) |
|---|---|---|
| Syncs and messages that a rekey waits for | 3 and 2 | none |
| Nodes' CPU, Tidewater, quiet 8-core machine | 4.08 cores | 1.73 |
| Wait there, median / p99.9 | 3.3 / 41 ms | 1.5 / 3.4 ms |
| Missed on a quiet 2-core machine | 23% | 8.5% (see [the node](../measurements/node-cost.md) for the rest) |
| Stock lost when the source crashes | its working pool | its keys bound ahead; 0.18% of link key in `crashes` |
| Keys whose collection waits for a dead node | those in flight | also those issued in the 3 s after a silent failure |
| `possible_repeat` is set on | keys whose delivery had begun | every key read from disk |
| Audit entry | durable before the reply | durable within 0.6 s |
| Core code | | 370 lines more |

Each figure is from one run of 20 to 25 s. The second column's first rekeys also gained from stock shipped on
`status` calls, which came in with it.

Two more were thought through and not built:

- **Skip the source's sync but keep the round trip.** A crash of the source together with a lost disk at the
  destination would lose an acknowledged key. That weakens a promise.
- **IDs that carry the key's position in a shipment.** A key is cut from two lanes and sometimes several
  shipments. Those offsets, a serial and a tag do not fit in 122 bits.

## The choice

Bind ahead. When a shipment arrives, it is cut into keys of the size that the stock has been asked for, and both
nodes store them under serial numbers with no pair. Issuing one only computes a tag of the pair into its ID. A
request of another size takes the same route on demand, so there is one mechanism, not two.

The four promises are unchanged: the bind is the durable spend, and only the run that bound a key may issue it.
What it costs is in the last four rows above.

## What went wrong on the way

- Bind on request had a fault that was found only by redesigning it: two requests of one pair in different
  grades could be answered out of ID order. Order is now checked for each pair at the moment of the reply.
- Keys bound ahead are older than one bound on demand, so a pair that mixes sizes can overtake them. They are
  then discarded, and that stock stops binding ahead for ten minutes.
- At first a stock bound ahead only while no request was waiting. At 50,000 rekeys/s one always is, so it fell
  back to binding on request and never recovered. In simulation with 5 ms syncs the median wait was 8.0 ms
  with that fault, and 0.4 ms without.
- The quota counted only issued keys, so requests that waited for stock overshot it (526 against 500).

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/protocol.md#stocks-and-binding) leaves out.

- A machine could have a [copy](../../docs/takeover.md#one-process-at-a-time), which its follower or [recorder](../../docs/recorders.md) rules out. With neither, it issues only once the destination has answered a `Check` sent after the call,
  with the highest serial that it has bound from that node. If that is a copy's, the source takes a new lease and renumbers.
- A destination marks keys as [possible repeats](../../docs/api.md#lost-replies) if nothing confirms its reply in 100 ms. It also marks those from before its session with the source, since a copy may have had one in between.
- The source must have heard the destination in the last 3 s. It refuses with `peer_unreachable` if no answer comes.
- A pair's IDs increase, so one that changes size or grade passes keys that were ready. `Renumber` binds those again under new IDs, and costs no link key.
- A destination that lacks an ID may only be behind, or have missed its slave's move. So unless it remembers the key, it says "not found" once the source has answered a question sent after the call
  and knows of no later move, and otherwise `catching_up`.
- A destination may also have missed a rise of the lifetime. So when a key's time is up there, it erases the bytes, keeps the ID and sends `Dropped`. The source ships the key again if it has promised longer, or has given it to a retry since a restart, and otherwise ends it as expired.
  Until then the slave gets `catching_up`. The destination ends the key itself once the source is retired, or after 30 days, which a restart begins again. A disk that may be old drops a revoked key too, since it cannot tell whether that was collected.
- News of collected keys can lag by 1.4 s. So before it refuses a pair for its quota, the source waits up to 100 ms for a fresh count, and says `peer_unreachable` if none comes.

The tag's 128-bit key is drawn for each bind, and travels in `Bind` under a mask made from the session's secret.

So a revoked holder's keys are dead once Bob's node knows of the revocation, whatever became of the source. The source also stores each key's pair and
counts as it issues it, and no reply leaves before its second member has them or, with none, the destination. That is also told if the key still waits 2 s later. Either end erases the key when a count rises. A name that a node does not know erases nothing. Keys from store format 4 have no counts in their tags, and count
as those of whoever had last held each name at the upgrade. A node whose disk may be old takes the other node's counts if they are lower.

## Finer rules

[The manual](../../docs/protocol.md) of release 0.5.0 leaves these out.

- A request for a size that is not kept ready waits for its own bind. On a [slow disk](overlapping-commits.md), its audit entry may be written meanwhile.
- A pair's IDs increase, so a pair that changes size passes keys that were ready. `Renumber` gives those new IDs, at no cost in link key.
- The source decides when a key expires, since the destination may have missed a rise of the lifetime.

A bound key that nobody asked for is discarded after 10 minutes, and an idle stock is dropped after an hour.
