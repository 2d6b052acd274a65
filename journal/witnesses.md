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
- A node that reaches fewer than half of its witnesses cannot spend its reserves, and after a restart cannot issue
  keys at all. In a run on 12 machines with partitions, that refused about 560 rekeys of pairs whose two ends could
  still reach each other. Trusting the clock there would serve them, but would make ID order rest on a clock.
- A rolled-back leader discards its reserves even when its peer could prove them unused: 1.6% of link key in `crashes`.
