# P2591: a master's extension of 2,026 to 2,048 bytes gets `peer_unreachable` for ever between two Keybraid networks

**Found by** a model testing gateways and devices.

**Promise.** GW21: extensions may take 2 KiB a key each way. Also B8: the refusal names a false cause.

**Takes** plain use, near a stated limit.

**Steps.** Join two networks. Alice calls `enc_keys` for Zoe, with an `extension_optional` whose JSON has 2,040 bytes.

**Expected.** 200, or a final 400.

**Got.** 503 `peer_unreachable` on every try, so a client retries without end. `status` says "far end down" for the pair. By size: 2,025 bytes gets 200; 2,026, 2,030, 2,040 and 2,048 get 503; 2,049 gets 400.

**How often.** Every call, in 2 runs. The control, with 2,000 bytes, held.

**Cause (read; the boundary fits exactly).** In `crates/site/gateway/src/messages.rs`, `to_pass_on` measures the members alone. The receiving gateway's `Keys::extensions` measures them inside `{"extension_optional":…}`, which adds 23 bytes, and answers 400. `Gateway::send` (`export.rs`) turns that into `peer_unreachable`, and also drops the pair's ready keys.

**Fix.** The receiver counts the extensions without the names that they come under. A gateway of release 0.5.0 still counts those, so the sender refuses over 2,025 bytes with a final 400.

**Cost.** A master's extensions may take 23 bytes less towards another vendor.

**Test.** `an_extension_that_a_master_may_send_is_one_that_any_keybraid_takes`, in `crates/site/gateway/src/messages.rs`.
