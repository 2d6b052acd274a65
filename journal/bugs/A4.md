# A4: forged editions keep a revocation from coming into force

**Found by** a model testing access control.

**How it showed.** A node offered six self-signed editions with 948 certificates each. `revoke` then timed out at its neighbours, which served the revoked application.

**Cause.** Each chain was searched under the one lock that every change needs.

**Fix.** A signer's chain is bounded as it is parsed ([A10](A10.md)), and a message has 64 editions at most. Editions are verified before the lock on the files, and a peer that hangs up leaves nothing queued.

**Test.** `a_chain_that_would_take_a_long_search_is_refused_unsearched` in `crates/keybraid/tests/processes/certificates/standing.rs`, and `a_peer_cannot_have_a_long_list_or_many_heads_parsed` in `crates/keybraid/tests/processes/daemon/catch_up.rs`.
