# L784: a gateway ignores a raise of the lifetime, so a relayed key gets 400

**Closed.** The core says whether a pad lives. A row that has had its time stays until the gateway and the slave's node both say that they lack its pad. A repeat whose first lifetime is over gets `relayed` if the pad lives, and 503 in the pad's last 2 s.

**Found by** a model reading the journal against the code.

**Where.** `holders.rs:28`, `import.rs:100`, at `39c58c8e`.

**Cause.** A row had an expiry of its own, from the lifetime of its day. It was deleted after twice that, and a repeat after once that voided the key.

**Cost.** Each holder asks both nodes about a pair's due rows, at most once a second.

**Tests.** `a_raised_lifetime_holds_for_a_peers_key`, in `crates/keybraid/tests/processes/gateway/repeats.rs`; `a_row_outlives_its_time_unless_its_pad_is_known_to_have_ended`, in `crates/site/gateway/src/tests.rs`.
