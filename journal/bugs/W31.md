# W31: evidence was dropped while a second copy of the call was answered

**Found by** a model testing the clients. A call without the token then got the key.

**Cause.** Evidence for a call with a token did not apply while another reply was being written.

**Fix.** Evidence applies in any state, as in [W4](W4.md).

**Test.** `evidence_for_one_reply_does_not_cost_a_token_its_retry` in `crates/lab/sim/tests/scripted/delivery/evidence.rs`.
