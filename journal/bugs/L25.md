# L25: a huge ledger lost its newest keys

**Found by** a model testing the core. Past 4,194,304 keys in a stock, one empty disk lost the rest.

**Cause.** A listing was cut short, to bound what a lying peer can cost, and the rest were then taken as finished.

**Fix.** A source refuses with `quota` once a stock holds 5,242,880 keys, and a listing has room for a million more than that.

**Cost.** A lying peer can make a node wait for half as many keys again.

**Tests.** `a_full_stock_is_awaited_whole` in `ledger/reconcile.rs` and `a_full_stock_refuses_even_a_pair_that_has_no_keys` in `machine/tests.rs`, at the real limit.
