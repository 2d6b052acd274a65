# L780: a recovery node ends a lost site's wraps and tokens by its own `key_lifetime_s`

**Known issue.** A recovery node ends a lost site's wraps and tokens by its own `key_lifetime_s`.

**Found by** a model reading the journal against the code.

**Where.** `stock/estates.rs:158`, at `39c58c8e`.
