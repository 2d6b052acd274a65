# W603: a retry gets a final 400 if the recorder had only part of its batch

**Found by** a model testing the core.

**How it showed.** A site is cut off in the middle of an `enc_keys` for a batch, with an `Idempotency-Key`. The master gets no keys. After the recovery, each retry at the recovery node gets **400**, `one or more keys specified are not found on KME`. The request is valid, and none of its keys was ever given out. A 400 tells a client to stop. Nothing frees the token before `key_lifetime_s`.

**Trigger.** A cut or a power failure while a batch's deeds are on the line to the recorder. They go in parts of 8 kB, and 128 keys within the site have about 40 kB of deeds. No machine is bad.

**Promise broken.** "A retry gets the same keys" (`docs/recovery.md`). `docs/api.md#errors` gives `enc_keys` a 400 only for a malformed request or an unknown name, and `catching_up` when a node cannot be sure.

**Cause.** In `crates/site/core/src/`, `machine/recorder/session.rs` (`poll`) splits one call's deeds over several entries, and the recorder stores each as it comes. `stock/salvage.rs:53` then takes "fewer keys than asked for" to mean that some were collected long ago, and returns `Replay::Gone`.

**The same mistake elsewhere** (read, not run). `stock/ledger/retries.rs:210` does the same at the home, if that loses its commit or its disk and recalls half a batch from its recorder or keepers.

**Runs before the fix.** `w603_half_a_batch_at_the_recorder.py`: shown in 3 runs of 3. The control held.

**Fix.** A batch that has fewer deeds than keys, and none of a key that has ended, was never answered, so its token is new. That holds at the recovery node and at the home, which first waits for any keeper that may have the rest.
To tell such a batch from one that was partly collected, the deed of one ended key now stays for as long as any key of its batch does. A field for the batch's size was turned down, since every stored seal covers `Facts`.

**What failed.** The recovery node's half of the rule landed first, without that deed. A half-collected batch's retry then got new keys there. No release had that.

**Test.** `a_batch_that_was_half_recorded_is_served_at_the_recovery_node`, `a_batch_that_was_half_recorded_is_served_at_home` and `a_batch_that_was_half_collected_gets_no_new_keys` in `crates/lab/sim/tests/scripted/mid_call.rs`.
