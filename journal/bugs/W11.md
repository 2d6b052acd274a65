# W11: two runs shared serial numbers, and IDs went back after a crash loop

**Found by** a model testing stale processes and old disks.

**How it showed.** After a false `take-over`, both machines bound different keys to one serial number. After a hundred quick restarts and a restore of every disk, IDs went back although every clock was right. [C13](../../docs/takeover.md#views), where both machines win, is mended in the vote.

**Cause.** A witness kept only the highest ceiling, so two runs could both take it as theirs, and two halves of an even list need not overlap. Each start took a lease worth a second of the clock, with no bound on how far ahead that ran.

**Fix.** A witness remembers which run raised the ceiling, and from where. A run uses a range only when a quorum has given it to that run, and otherwise asks for the next. Any two quorums overlap.

No lease begins more than 1,024 leases ahead of the clock, and a start without a quorum of first-hand witnesses begins at that bound. A move from a silent node does too.
A lead that two seconds would not make up for shows a wrong clock, and is not waited for.

If every record is lost and the clock has gone back too, there is no fix: the start has the same inputs as an earlier one. A restore of every disk within a second of a loan can also fall below the borrowed serials.

**Cost.** With two witnesses a lease needs the first, and with four, three or the first and one more. After a network's first start or a blackout, a node earns one start a second, and a quicker one waits up to 2.1 s for a lease.

**Test.** `scripted/leases.rs`.

That both machines could win is [C13](C13.md).
