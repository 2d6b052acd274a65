# K2450: a crash can put off the erasure of a read key by more than 10 s

**Known issue.** A key that was read under a token is erased after a minute of newer keys. A crash of the slave's node can add up to 24 s, where the manual once said 10.

**Found by** the fault search, as [T2211](T2211.md). The manual was reworded, and the system left as it was.

**Cause.** A pair's reading is stored every 10 s (`STORED_EVERY` in `stock/ledger/read.rs`), rounded down to 4 s. A new run does not count the gap before its first reading either, which is up to 10 s more.

**A fix to try.** Store the count with each commit that the pair makes anyway, and with no rounding. The lost gap would then be all that is left.

**Test.** `a_crash_would_put_off_the_erasure_of_a_read_key_by_ten_seconds_at_most`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`. It finds 12 s, with a reading every 2 s.
