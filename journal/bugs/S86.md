# S86: the reserve file held no space where zeros are free

**Cause.** It was all zeros, which a file system that compresses or deduplicates does not store.

**Fix.** It is random, is written afresh at each start that has room, and counts by the blocks that it holds. That costs a start 4 MB of writes, where it was 2.

**Test.** `the_reserve_cannot_be_compressed_even_if_it_was_all_zeros` in `crates/site/store/src/reserve.rs`. No such file system was tried.
