# W40: a key that was read came back after a move

**Found by** a model testing the clients, with no fault.

| Case | Cause | Fix |
|---|---|---|
| The evidence came after a second move | Holders believed only the present home | They believe any of the slave's homes |
| The slave returned to a home that had sent it the key, after finishing it elsewhere | Nobody told that home | A home drops its guests when their slave leaves, and keeps only their [visits](W36.md) |
| The slave read the key, moved and asked within 1.4 s | The report of the reading waited for others | A node reports at once when it hears of a move |
| The slave read it under an `Idempotency-Key`, moved, and read later keys for over a minute | The node that saw the reading sees no later keys | The source names such keys to the slave's home every 5 s. That applies the usual rule, and finishes them by a visit. |
| A key that was sent at the new home, and not seen to be read, was served again after it had expired | A guest got a whole lifetime from its arrival, by the new home's setting | Holders say how long their copies have left, and the guest ends with the first |

In the fourth, the source cannot decide by itself. It sees the later keys, but not the slave asking again at its new home, so it would erase on a guess. The former home could name them too, but it is often dead.
A source that has lost its disk no longer knows whose the key is, so that key stays for its lifetime, closed to all but its token.

**Cost.** While a source holds keys of a slave that has moved, it looks through its ledger every 5 s.

**Tests.** `evidence_counts_after_the_slave_has_moved_again`, `a_key_that_was_finished_elsewhere_…`, `a_key_that_was_read_just_before_a_move_…`, `a_slave_moves_on_from_…`, `a_key_that_was_read_at_a_former_home_stays_…` and `a_new_home_keeps_a_key_…` in `crates/lab/sim/tests/scripted/delivery/visits.rs`.
