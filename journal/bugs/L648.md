# L648: `/entropy` does not count as a first SKIP call

**Found by** a model testing the clients.

**What happens.** Bob, enrolled with neither single-path setting, calls `/entropy` and gets 200. Two seconds later Alice is given a single-path key for him. His `/key/{keyId}` gets a final 401, so only one end has the key.

**Trigger.** A router whose first call is for entropy, and a pair with one path, by its layout or with a relay down.

**Promise broken.** docs/skip.md, "the nodes refuse its pairs such keys from its first SKIP call on" (SKP6), and so "both or neither" (KEY1), whose exception is only for a key from before that call.

**Cause.** crates/site/node/src/api/skip.rs:41 answers `/entropy` without `note_blind`, which `/capabilities` calls just above.

**The same mistake elsewhere.** From reading: a SKIP call that ends before it reaches the core is not noted either. That is one that is malformed, names a peer that is not enrolled yet, or is shed as `overloaded` (key_service/mod.rs, `decide`).

**Runs.** 2 of 2. The control, whose first call is `/capabilities`, holds.

**Fix.** Every SKIP call was noted straight after its caller was admitted. Since [L21](L21.md)'s fix none is: a caller with neither setting gets 401.

**Test.** `an_application_with_no_terms_…` in `crates/keybraid/tests/processes/skip.rs`.
