# W3802: a retry can get a new key just after both of its site's disks go back, as its witnesses change

**Known issue.** It is past the fault budget, and no ID is used twice. No fix has been tried.

**Found by** the fault search, on seed 2199117455849, one of 500 with changes of witnesses. It passes on 0.5.0, and fails from `bc15efe4` or before. Any change of timing redraws a seed, so it may be older.

**Promise.** RTY1, for as long as the recorder's disk is whole.

**How it shows.** Node 1 serves a token at 10.73 s, and the slave collects the key. At 10.81 s both of its machines go back to disks from 10.55 s, and the active one is killed again as it starts. Its list of witnesses changes twice meanwhile. A retry at 11.34 s gets another key.

**Cause.** Not traced. A reply beside a standby waits only 60 ms for the recorder, so look first at whether that had the token.

**Test.** `a_seed_of_w3802_gives_a_retry_a_new_key` in `crates/lab/sim/tests/search.rs`.
