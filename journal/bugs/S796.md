# S796: fourteen more seeds in `journal/reviews/last-check-seeds.md` fail and are untraced

**Known issue.** Fourteen more seeds in `journal/reviews/last-check-seeds.md` fail and are untraced. Seeds 8796190027047 and 10995116280190 give a false `quota`. Five more failures were not recorded.

**Found by** a model reading the journal against the code.

**Replayed** with the fix of [S797](S797.md), and not traced. Of the 15 seeds in that page's table, only 97034217 passes. So does 4398143512595, which lost a raise of the lifetime.
Seed 8796190027047 still gives a false `quota`, and in 10995116280190 a pair now gets no keys.

**Test.** `a_pair_with_no_uncollected_keys_would_not_be_refused_for_its_quota` in `crates/lab/sim/tests/search.rs`.
