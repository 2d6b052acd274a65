# S796: fourteen more seeds in `journal/reviews/last-check-seeds.md` fail and are untraced

**Known issue.** About a dozen seeds in `journal/reviews/last-check-seeds.md` fail and are untraced. In most, a pair on far or lossy lines goes without keys for over 30 s. Five more failures were not recorded.

**Found by** a model reading the journal against the code.

**Traced** after the fix of [S797](S797.md), with which 97034217 passes.

| Seed | Cause |
|---|---|
| 8796190027047 | [W561](W561.md), which is fixed |
| 8796190025315 | [S560](S560.md): repeated pages of deposits put a witness's line 24 s behind |
| 8796190035346 | No wrong answer. After a spell of 40% loss, the copy first connects 0.9 s into the second that the check allows, at a round trip of 150 ms. It is told that it has been replaced 0.13 s too late. |
| 3298631887412 | Nineteen machines are paused in turn, so it is probably [P8](P8.md) |
| 9895701650483 | The link that it "cannot use" is carrying key, at a round trip of 150 ms. Not traced further. |

In 10995116280190 a pair now gets no keys, as in [S460](S460.md). The rest are not traced.

**Test.** `a_rekey_would_outlast_the_loss_of_a_machine_at_each_site` in `crates/lab/sim/tests/search.rs`.
