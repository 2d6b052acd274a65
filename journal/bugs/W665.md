# W665: a void leaves alive a key that its application never had

**Closed.** A refused call [claims no row](L971.md). A backward void is stored with the exported IDs, so no retry sends or gets them again. Its token then gets 503.

**Found by** a model testing gateways.

**How it showed.** The peer voids a key that our application has not had, and hears `failed to void`. The application then gets the key, with no mark. The peer has discarded its own copy, so only one end has it. If the void was for a key that had leaked, a leaked key is used.

**Trigger.** No fault is needed.
1. `after_a_refused_dec_keys`: the slave had named the key in a `dec_keys` that was refused: here a batch with one unknown ID. A 503 does the same.
2. `after_a_refused_enc_keys`: a master's call with an `Idempotency-Key` got 503 since the peer was slow. The peer then voids backwards, as the standard has it do when its acknowledgement fails or times out. The retry gets the voided key.

**Promise.** docs/gateways.md, "What a peer sees": "Otherwise `failed to void`, though an uncollected key is dropped." ETSI GS QKD 020, `ext_keys/void`: "After this, the KMEs shall not use the impacted key(s) including rejecting any application requests to retrieve them."

**Cause,** at `39c58c8e`.
1. crates/site/node/src/key_service/crossing.rs:57 claims the rows before the call is known to succeed, and a void changes only rows with `fate = 0` (crates/site/gateway/src/book.rs:222, 228). A claimed row keeps `hidden` for good.
2. `Exports::void` (export.rs:72-76) cannot fail a batch that has been relayed (line 39), and the batch then serves retries for 2 s more (line 138). Nothing remembers the void, so a later retry sends the voided key to the peer again.

**The same mistake elsewhere.** Read, not run: a void of all; a `dec_keys` that a client tries at a recovery node which is the gateway, since `claim_anywhere` claims in its own book before anything has checked that the slave is served there.

**Wrong guess.** The first fix had a void drop claimed rows too, which was [L971](L971.md).

**Tests.** `a_void_drops_a_key_that_a_refused_call_had_named` and the test after it, in `crates/keybraid/tests/processes/gateway/ending.rs`.
