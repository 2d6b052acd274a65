# Key on a disk that may be a copy

## The problem

Copy every node's data, carry on, and restore them all. In 0.1.0 the witnesses' restored notes agreed with the restored disks, so the reserves
were used again: forty keys went to two pairs, with no alarm.

## Options

| Option | Result |
|---|---|
| Discard the reserves unless witnesses vouch first-hand | Safe, but an ordinary power cut everywhere would cost ten minutes of every link's key |
| A frozen flag in each piece | A restart would rewrite every piece, up to 16 MiB a link |
| Only the peer's memory thaws, with nothing stored | The simplest rule that is safe: all that is read is frozen, so nothing need be durable. But two neighbours that restart together would need an operator. |
| That, and witnesses, with one list of frozen spans for each link or stock | Chosen. The list is written only when a run goes on unvouched, in the commit that first tells the witnesses of it. |

## Holes found while arguing it through

- **An abandoned history.** Restore everything to Monday, then two nodes to Tuesday. Tuesday's stamp is higher than any that the witnesses now hold,
  so it looked current. Hence the lineage.
- **A late note.** A replayed `Record` could make a restored witness first-hand for an old stamp. It now names the witness's run.
- **A late answer.** It was compared with the node's present stamp, which may have passed it. It is now compared with the stamp that the run began with.
- **New witnesses.** Quorums of two lists need not overlap, so the lineage is mixed with the list.

Each of the first three rules has a planted bug or a script. The search at first never caught the missing lineage: its droughts were too short for
light traffic to empty a working pool, so no reserve was spent in the history that was abandoned. With a restart of the master's node at the start of the
drought, 27 of 65 such seeds catch it, against 1 before.

## What is left

With every record old, the order of IDs rests on the clock. A lease of serial numbers is worth about a second of it, and a restart takes a new lease, so
quick restarts run ahead of the clock by up to 2.3 s each. Smaller leases would leave too few spare serials for a node that restarts in a minority. Jumping
an hour ahead on an unvouched start only moves the window to just after that start. The search keeps restored nodes down for that long.

## A grant that outlived the verdict

One seed in several hundred thousand used pad twice. A node was paused, a second copy of it spent a link's reserve, and the link's other end was
then restored from an older disk. The original woke, began a grant, and only then heard from a witness that its disk was old. It discarded the
reserve, but the grant had already left the reserve, and went out once the new stamp was noted. The verdict now drops grants too.

This still rests on one witness with the later stamp answering before half of them have taken the original's. If half of the witnesses were
restored as well, the paused process is no better than a snapshot of memory.

## Finer rules

[The manual](../../docs/protocol.md) of release 0.5.0 leaves these out.

Suppose that `west` is paused, a copy of it spends reserves, and every other node is restored before it wakes. To `west`, its witnesses have merely restarted. So a grant needs a quorum of the very runs that the view names.

If most witnesses restart together, the node discards the reserves that it leads, and logs that. Key in memory is kept. Restarts in turn cost nothing, because a restarted witness is not ready until it has been named again, or for 3 s.
