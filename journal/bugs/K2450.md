# K2450: a crash could put off the erasure of a read key by 24 s

**Found by** the fault search, as [T2211](T2211.md). The manual had said 10 s. It was reworded, and the system left as it was.

**How it showed.** A key that was read under a token is erased after a minute of newer keys. With a reading every 2 s, a crash of the slave's node added 12 s.

**Cause.** A pair's counts were stored every 10 s (`stock/ledger/read.rs`), rounded down to 4 s. A new run did not count the gap before its first reading either, which is up to 10 s more.

**Fix.** They are stored every 5 s, with the [running time](../decisions/ages-of-keys.md) of the last reading. The next run counts its first gap from there, which makes up for what was not stored. So a crash adds 9 s at most, beside the pause that it comes in.

That pause can still be lost, for a key that was first followed in the last 5 s. Its disk cannot tell it from one that was read out of order, and counting it would then erase a key early.
Storing the counts with each commit would mend that. It would add a record for each busy pair to every commit, so it was not taken.

**Cost.** Twice as many of those records: about 300 bytes every 5 s for each pair that reads under tokens.

**Test.** `a_crash_puts_off_the_erasure_of_a_read_key_by_ten_seconds_at_most`, in `crates/lab/sim/tests/scripted/delivery/minute.rs`. It fails without the fix.
