# S3593: after every node is restored, a shielded pair that asks for batches can get only `shortage` for over 30 s

**Known issue.** In one simulated run, a shielded pair that asks for 20 keys of 512 bits got no keys in the 30 s after the last fault.

**Found by** the fault search, on seed 91410874, one of 11,000 ordinary seeds. A ring of seven has every disk put back, a link retired and three links' devices replaced, and the pair's slave moves.

**Promise.** Service returns after the last fault.

**Cause.** Not traced, and it is not known whether service returns later. It looks like [S88](S88.md). The seed passes on 0.5.0 and `93bc404b`, and fails from `9e154a56`. Any change of timing redraws a seed, so it may be older.

**Test.** `a_seed_of_s3593_still_leaves_a_pair_without_keys` in `crates/lab/sim/tests/search.rs`.
