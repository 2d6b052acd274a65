# P310: in a stream, revocations waited for earlier moves and for handshakes

**Closed.** A batch asks about moves beside its later changes, and the next delta saves the answers. It keeps its connections, and asks again about a move whose old node was down.

**Found by** reading `admin batch` for [a run in three regions](../measurements/continent.md).

**How it showed.** Each edition made new connections three times, and four with a move, and waited for the move's old node and witnesses. That is about 17 round trips, or 2.5 s at 150 ms,
before the next line was read. An old node that hung held every revocation back for 5 s.

**Test.** `in_a_stream_a_revocation_does_not_wait_for_a_move_and_the_move_is_finished_later` in `editions/deltas.rs`.
