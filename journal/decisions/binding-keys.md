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
