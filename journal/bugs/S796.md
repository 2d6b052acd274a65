# S796: fourteen more seeds in `journal/reviews/last-check-seeds.md` fail and are untraced

**Known issue.** Five seeds in `journal/reviews/last-check-seeds.md` still fail, and belong to no other issue. In three, a pair goes without keys for over 30 s after the last fault. Five more failures were not recorded.

**Found by** a model reading the journal against the code.

**Traced** after the fix of [S797](S797.md), with which 97034217 passes.

| Seed | Cause |
|---|---|
| 8796190027047 | [W561](W561.md), which is fixed |
| 8796190025315 | [S560](S560.md): repeated pages of deposits put a witness's line 24 s behind |
| 8796190035346 | No wrong answer. After a spell of 40% loss, the copy first connects 0.9 s into the second that the check allows, at a round trip of 150 ms. It is told that it has been replaced 0.13 s too late. |
| 3298631887412 | Nineteen machines are paused in turn, so it is probably [P8](P8.md) |
| 9895701650483 | The link that it "cannot use" is carrying key, at a round trip of 150 ms. Not traced further. |

Seed 10995116280190 was [S1060](S1060.md), and 8796190036272 a part of [S88](S88.md). Both are fixed, and 9895701650483 shows what is left of S88.
Of that page's other seeds, 97003766, 97023301, 3298631896291, 3298631887412 and 8796190035346 still fail. The first three are not traced. The rest pass, perhaps only because their timing has moved.

**Test.** `a_rekey_would_outlast_the_loss_of_a_machine_at_each_site` in `crates/lab/sim/tests/search.rs`.
