# W4141: across a gateway, a late retry for several keys can get a final 400

Release 0.5.0 has it too.

**Found by** a model testing an upgrade under load. It needs no upgrade, and no fault.

**Promise.** GW9: a minute after its last try, a token gets 503.

**Steps.** Alice takes 16 keys for a foreign slave under each of 300 tokens, and repeats each call about 64 s later. Two or three got 400, and 503 a few seconds afterwards. It held with one key for each call. It shows every time, and for longer, if a later batch passes `quota_keys` and so ends a part of the first.

**Cause.** A batch's keys are forgotten one by one. `Ledger::replay` says that a token's keys are gone while only some are, and `decide_across` passed that on. Once all are gone the gateway refuses the token, with 503.

**Fix** (`node/src/key_service/crossing.rs`). A master gets that same refusal, `peer_unreachable`, for a batch that is partly gone.

**Cost.** None.

**Test.** `a_retry_whose_keys_are_partly_forgotten_gets_no_final_answer` in `crates/keybraid/tests/processes/gateway/outward.rs`, which failed without the fix.
