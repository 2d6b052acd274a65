# K3803: a key can stay on a restored disk for longer than the search allows

**Known issue.** It is not known whether the product or the new check is wrong.

**Found by** the fault search's check of each key's end, on seed 12094722105900, one of 500 with short lifetimes.

Seed 4398046511552 failed that check on an earlier build.

**How it shows.** Node 7 goes back to a disk that is a second old, while node 5 is killed twice. Later it still stores a key that the judge holds to have ended.

**Cause.** Not traced. An old disk gives its keys more time on purpose ([L3881](L3881.md)), but the seed failed before that fix too.

**Test.** `a_seed_of_k3803_keeps_a_key_too_long` in `crates/lab/sim/tests/search.rs`.
