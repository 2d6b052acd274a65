# L86: a key with a borrowed ID is erased when its source goes back to a disk with a later lease

**Found by** a model running fresh seeds of the fault search, in seed 4398976517177. It has not been shown on real processes.

**How it showed.** A site's active machine took a new lease, was cut off, and stored binds that never reached the destination. Its partner took over, got no lease, and issued keys on a [loan](../decisions/loans.md).
The partner then lost its disk, and the first of the two came back. The destination, whose disk was whole, erased those keys, and their slave got 400.

**Cause.** A ledger's listing says that every unlisted key up to its highest is finished. That holds only if a stock's IDs rise through every history of its source.
A destination lends spares of the last lease under which it has seen a bind, so a loan can be below a bind that only some other disk of the source knows of. When that disk returns, it claims to have finished keys that it never had.

It takes all of these:

1. The source stores binds under a new lease, and the destination hears of none of them.
2. The source runs from a disk that lacks those binds, without a quorum of witnesses, and issues on a loan.
3. That disk is lost, and the one with the binds returns before the slave collects.

**Fix.** [Loans are gone](../decisions/loans.md). Every lease comes from a quorum, and is above every earlier one, so a stock's IDs rise through every history.

**Not taken.** The destination could have kept unlisted keys with borrowed IDs, but cannot tell them from those that the source has rightly ended. The source could have had each new lease confirmed by the destination, at a round trip before its first bind.

**Test.** `no_key_is_erased_by_a_restore_to_a_bind_that_never_arrived` in `crates/lab/sim/tests/scripted/witnesses.rs`.
