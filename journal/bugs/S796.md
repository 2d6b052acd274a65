# S796: fourteen more seeds in `journal/reviews/last-check-seeds.md` fail and are untraced

**Open, with no test in CI yet.** Fourteen more seeds in `journal/reviews/last-check-seeds.md` fail and are untraced. Seeds 8796190027047 and 10995116280190 give a false `quota`. Five more failures were not recorded.

**Found by** a model reading the journal against the code.
