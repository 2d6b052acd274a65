# P3572: a standby refuses a caller that knows no other machine

**Found by** a model testing [the bound on admissions](../decisions/cheap-refusals.md). It was in no release.

**How it showed.** A caller had asked the standby for `status`. Its first `enc_keys` was refused while the active machine refused nobody, and later ones could be too.

**Cause.** A connection counted as spare, and its calls as second tries, until it had been given a key.

**Fix.** Only a connection's first request can be taken for a second try. So one refusal remains possible by design: for a caller that connects, is silent for a second, and then comes among more than 80 second tries a second.

**Cost.** Later second tries on that connection are passed on, unless they are shed like any call.

**Test.** `only_a_connections_first_request_can_be_taken_for_a_second_try` in `crates/site/node/src/key_service/excess.rs`.
