# P4261: a peer's machine that falls silent stops the keys across a gateway for 2 s

**Known issue.** It takes a pause or a cut of the peer's machine that calls go to first. Its partner takes over at once, but is not tried. A kill costs nothing.

**Found by** a model checking a record of clients, in [the last check of 0.6.0](../reviews/last-check-0.6.0.md). A pause of 3.2 s cost 149 calls there. Release 0.5.0 has it too.

**Promise.** With enough supply a call is served within 200 ms, and a covered node can lose either machine (`docs/standbys.md`).

**Steps.** Two networks are joined, and one's gateway has a standby. Zoe, in the other, rekeys four times a second. The gateway's first machine is paused.

- Expected: at most the rekey in flight is missed.
- Got: 7 rekeys get `peer_unreachable`, in 2 of 2 runs on quiet cores.
- Control: with a kill, all 24 are served.

**Cause.** `Peer::call` in `gateway/src/peer.rs` moves `preferred` on only when a call has failed. Silence counts as that after `PATIENCE`, 2 s, and a master waits for 180 ms.

**What a fix needs.** New calls must begin at the next machine once one is overdue at the first.

**Test.** `bugs/cases/p4261_gateway_calls_a_paused_machine.py`, expected to fail. It showed a wait of 2.9 s in 13 of 13 runs.
