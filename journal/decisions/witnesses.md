# Telling an old disk from a current one

## The problem

A disk restored from a copy holds key that has since been used. If both ends of a link are restored together,
they agree with each other and nothing between them shows it. Yet a restart of every node must keep the reserves.

## Options

These were weighed by argument and by the [fault search](fault-search.md), not by timing.

1. **Discard whenever both ends have restarted.** Safe, but a site-wide power cut would empty every reserve.
2. **Witnesses note a write counter, and the ends skip what could have been granted since.** The skip needs a bound
   on how far witnesses lag, and there is none: cut them off for a minute and a minute of key is granted.
3. **Spend reserve key only after its erasure is witnessed.** Then a disk that the witnesses vouch for holds no used
   key, with no skip and no clock. Fresh key that goes straight to memory never reaches a disk, and needs no witness.

The third was built. The peer's word is then not needed either, so there is one rule for every restart.

## Details that a simpler version got wrong on paper

- A counter alone is not enough. Two histories can grow from one copy and reach the same count, so a stamp also has a
  nonce, and moves on only once the last is witnessed.
- A restarted node must not advance its stamp before the verdict, or a second crash would launder an old disk.
- A witness that has restarted may have an old disk itself. So a quorum suffices only if its notes are first-hand;
  otherwise all must answer.
- The same notes carry a ceiling for ID serials, which keeps IDs rising after both ends lose their disks.

## What it costs

- A grant waits for a sync, a round trip and the witnesses' syncs: about 2 ms in simulation. Grants are made ahead.
- A node that reaches fewer than half of its witnesses cannot spend its reserves. It runs on fresh link key, and in the
  partitions below that alone caused no miss.
- A rolled-back leader discards its reserves even when its peer could prove them unused: 1.6% of link key in `crashes`.

## Restarting in a minority

Loans were later [deleted](loans.md).

At first a restarted node issued nothing until half of its witnesses had noted a new ceiling. On 12 machines with
partitions, that refused about 560 rekeys of pairs whose two ends could reach each other and had key, which breaks the
fourth promise. `simulate` showed the same on `generate mesh --nodes 12 --pairs 1200 --supply 2`, with two or three nodes
cut off for 40 s and a restart 10 s in:

| Inside the partition | Missed before | With loans |
|---|---|---|
| No restart | 0 | 0 |
| One of three restarts | 1,263 | 0 |
| One of two restarts: disk kept, old, empty | 1,029, 709, 709 | 0, 0, 0 |
| Both of two restart | 2,970 | 2,970 |

The options were weighed on paper, and the last was built.

1. **Trust the clock.** It would serve the last row too. But an ID would go back if both nodes had old disks and the clock
   had stepped back, and a design that weakens a promise loses.
2. **Carry on in the last lease, above the highest ID that the destination has seen.** Order holds for that pair, but a source
   with an old disk would reuse serials that it had given to another destination. IDs would then be unique only by their tags.
3. **The same, with a range for each destination.** A `Bind` can be lost along with the source's unsynced write, so the next run
   would bind another key to that serial. Neither key could be issued twice, but the mask over a tag key is made from the serial.
4. **The destination lends disjoint parts of its range.** Nothing can repeat, and it costs no write and no clock. It must not lend
   on the strength of a bind under spares: that shows that an earlier run of its own lent some, but not how many.

The last row cannot be served by any rule without a clock. Two nodes that have both restarted, and hear from nobody who has
run throughout, are in the same state whether their disks are current or old.

The range is small because a lease must be worth little of the clock. With a million spares for each destination, serials
would run up to half a minute ahead of it, and it is the only guard left to a network of two or three that loses every disk.

## A copy that outlives a higher lease

Seed 1474 of the search, at `cde936c`, put a pair's IDs out of order with only one process serving. Too few witnesses had called the
original replaced, so it saw the copy's lease, took a higher one, and issued from it. When it did stop, the copy went on from its own lower lease, since it
would hear of the other only with its next stamp, up to 4 s later. Now a witness's `Who` makes the node send that witness its note again.

The fix also changes that seed's earlier timing, so its passing proved nothing. With the fix switched on only from 3.5 s, the same history
has the copy lease above the original 0.4 ms after the `Who`. A script with a paused original passed without the fix, because the copy's closed
connections have the same effect, and was dropped. Two copies that serve at once can still put IDs out of order.
