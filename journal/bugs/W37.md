# W37: `status` stayed at 0 beside keys of another size

**Found by** a model testing the delivery of keys.

**How it showed.** After one application took three 512-bit keys, another that shared the stock saw `stored_key_count` at 0 for 10 s, although it could get keys.

**Cause.** `status` counts only 256-bit keys, but started relay only for a stock that was empty of every size. What it shipped would also have been cut to the other size.

**Fix.** The stock is judged by what `status` counts, and the key that `status` calls earn is bound as 256-bit keys.

**Cost.** A stock that serves only other sizes ships a few 256-bit keys for a client that polls, which may go unused.

**Test.** `status_starts_relay_beside_keys_of_another_size_and_then_rests` in `crates/lab/sim/tests/scripted/delivery/sizes.rs`.
