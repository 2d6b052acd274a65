# K4221: a key that was read at a standby can be fetched again until its partner has heard

**Known issue.** It takes a call at the active machine within one trip between the two machines of the reading. The key goes only to its own slave, marked as a possible repeat. It is within the fault budget. Only the simulator has shown it.

**Found by** the fault search, on seed 12094725405911, and traced by a model.

**Promise.** KEY19: once its reply is read, a key is finished. One that was read under an `Idempotency-Key` goes only to a call with that value.

**How it shows.** A cut holds up a slave's call, so its client asks both machines. The standby's reply is read under a token at 14.459566 s. The slave at once asks the active machine for the same key with no token, and gets it.

**Cause.** The standby passes the reading on to its partner, and that message races with the slave's next call. Both arrive at 14.459666 s, the call first. The node serves it as a retry after an unread reply.

**A fix to try.** Before it serves a key whose last reply went through the standby, the active machine could ask the standby what became of that reply. That costs such retries a round trip, and needs a rule for a silent standby. It was not tried: it was found after the release's code was frozen.

**Test.** `a_seed_of_k4221_still_gives_a_read_key_again` in `crates/lab/sim/tests/search.rs`, expected to fail.
