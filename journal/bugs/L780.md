# L780: a recovery node ends a lost site's wraps and tokens by its own `key_lifetime_s`

**Fixed.** A recovery node ends a lost site's deed only on its holder's word. The tests are in `crates/lab/sim/tests/scripted/recovery`.

**Found by** a model reading the journal against the code.

**Where.** `stock/estates.rs:158`, at `39c58c8e`.
