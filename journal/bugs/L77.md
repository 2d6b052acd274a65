# L77: a crash took back a rise of `key_lifetime_s`

**Found by** the fault search, in seed 4398936512502.

**How it showed.** A key waited through a rise from 2 s to 30 s. Both of its nodes crashed 0.38 s later, and the setting was lowered again while they were down. The slave got 400 three seconds after they were back.

**Cause.** A stock's longest lifetime is stored, but nothing waited for that write, so an idle node put it off for 0.4 s.

**Fix.** A rise is committed at once. A crash within that one sync can still take it back, as if the node had stopped just before the change.

**Cost.** One earlier sync for each rise.

**Tests.** `a_raised_lifetime_holds_after_a_crash_soon_after_the_rise` in `crates/lab/sim/tests/scripted/crashes.rs`, and the seed in `crates/lab/sim/tests/search.rs`.
