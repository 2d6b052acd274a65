# Serving far pairs

**The problem.** At `ece3a7b` a first call was refused from a 50 ms round trip. At 150 ms every rekey was late, refused or marked as a possible repeat, and an idle node said `overloaded`.
A call cannot wait for more than one such round trip, so a far call must wait for none.

Figures are from the simulator, on two cities with standbys, unless they say otherwise.

| Change | What it gains by itself |
|---|---|
| No `Check` with a second member; a moved slave's keys wait for its ceiling | A warm rekey at 150 ms: 102 ms and marked, to 2.2 ms and unmarked |
| One request bound ahead for each pair, ordered as if its call were waiting | A pair that asks every two minutes: always refused, to 2.2 ms |
| Timers that grow by the measured round trip | No shipment is replaced, and no relay blamed, for being far |
| A probe for each booking that a neighbour is silent about | Two bookings 7 to 14 ms apart had every later relay reported as silent, which marked 38 keys in 5,000 as single-path |
| A node's own shipment no longer makes old news of a link fresh | A second stock's first call, 85 hops away, was refused as `shortage` |
| The first booking's answer comes back over the links, and the proof and bind go with the waybill | A first call: six round trips to three, so 184 ms at 60 |
| Each far pair's last ID is stored, and ready keys are taken as they are after a change of machine | A hand-over at either end misses nothing at 150 ms |
| The ready keys are listed in a commit, for an heir | A crash at the master's site: five round trips without a key, to no miss |

## Not taken

- **Connecting to every node ahead of need.** It is done up to 100 nodes. Beyond that its cost grows with the network.
- **Sending the first waybill over the links.** It would save the same time, but show the stock's secret and its check value's key to the relays.
- **Naming the destination's run from the shipment,** with no `Hello`. A replay could then open a session.
- **Issuing with no recent sign of the destination.** It would save a probe every 2 s, but a master would go on getting keys that its slave cannot collect.
- **Always booking.** A ring of 200 nodes then has no time for its first call, so long lanes still skip it until the stock is known to be far.
- **Refusing every hopeless call at once.** A client that asks both machines took the second attempt's refusal for the answer. Only a pair that has had no key is refused early.

## Costs

A far stock sends a probe every 2 s, and stores one small record with each reply. A pair that stops asking wastes two requests. A slow pair alone in its stock has a shipment for each key, so it pays 4 bytes of check value for 32.

## What is missed

- **A rush of cold stocks on a slow line.** Tidewater's first second on 10 Mbit/s lines misses 402 rekeys with standbys, and 2,030 without. The queues then look like distance, so some are told `warming_up` or `shortage`.
  In that second the nodes sent 27,000 packets with bookings, 14,000 `Hello`s, and about 15,000 with the answers that come back over the links. Sending those answers only for lanes of 30 ms or more has not been tried.
- **A first call on real processes.** At 55 ms through the proxy, on a machine whose near rekeys took 19 ms, 3 of 48 cold rekeys were refused.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/protocol.md#far-stocks) leaves out.

A stock is **far** from a measured round trip of 3 ms. Its timers grow by that, and its calls wait for nothing from the other node.

- Each pair that has asked, called `status` or been named in the last 18 minutes is a **regular**, and has its last request bound ahead. So has what the stock is asked for in 1 s and eight round trips. A lot adds at most 40 s of demand.
- Keys that would lie idle for 8 s, and that a call could fetch in 130 ms, are bound ahead only over links that hold 15 s of key.
- In a shortage, from 47 ms, a call that the bound keys do not cover is refused at once, and the last of them are kept for modest pairs.
- The source asks for a sign of life after 1.8 s of silence.
- A regular's last ID is stored with its keys. So after a change of machine at either end it takes ready keys as they are, marked as possible repeats, until they have been renumbered.
- The source also stores which keys are ready, and takes one off that list, durably, before it tells the destination to renumber or erase it. A standby that takes over in the same lineage has every commit, so it issues the listed keys that have no owner. A new lineage discards them.
- A first booking is also answered back along its lane, with the destination's `Hello`. If neither end has a key of the stock, the source then sends its `Proof` and a `Bind` with the waybill.
  Those are the first bytes on a connection that took two round trips to open, so `Bound` comes after three.

A lane of 16 nodes or more that carries at most 256 bytes may skip booking, to save a waiting request a round trip. If a hop then has no pad, the shipment is lost and the next one books.

## Finer rules

[The manual](../../docs/protocol.md) of release 0.5.0 leaves these out.

Over thin links, a slow pair's key is fetched only once 60% of its last gap has passed.
