# L7: a retry under its token got 400

**Found by** a model testing applications' calls. It happened after a move, and when evidence for one reply was applied to another.

**Cause.** A former home was not told the caller's token, and a report did not say which reply it concerned.

**Fix.** `Seek` and each report carry the token. A plain reply that is read while a token's is outstanding keeps the key for that token. See [W4](W4.md).

**Test.** `only_its_token_gets_a_key_at_a_new_home_…`, `evidence_for_one_reply_does_not_cost_a_token_its_retry` in `crates/lab/sim/tests/scripted/delivery/evidence.rs`.
