# S796: some seeds of the fault search stalled, with no proved cause

Each seed in `journal/reviews/last-check-seeds.md` that still fails now has its cause. Two are the open bugs S76 and P8, which have scripts of their own. The third, 8796190035346, is the search's allowance being too short for a far, lossy line, and was left as it is. Five more failures were never recorded.

**Found by** a model reading the journal against the code.

**Traced** after the fix of [S797](S797.md), with which 97034217 passes.

| Seed | Cause |
|---|---|
| 8796190027047 | [W561](W561.md), which is fixed |
| 8796190025315 | [S560](S560.md): repeated pages of deposits put a witness's line 24 s behind |
| 8796190035346 | No wrong answer. After a spell of 40% loss, the copy first connects 0.9 s into the second that the check allows, at a round trip of 150 ms. It is told that it has been replaced 0.13 s too late. |
| 3298631887412 | [P8](P8.md), whose table has it |
| 9895701650483 | [S88](S88.md), and it now passes |

Seed 10995116280190 was [S1060](S1060.md), and 8796190036272 a part of [S88](S88.md). Both are fixed, and 9895701650483 shows what is left of S88.
Seed 97023301 was [S561](S561.md), which is fixed.

In 97003766 a bulk, shielded pair needs a link of 1.5 kB a second, and second copies take that link's key for 29 s after a lost disk. That is [S76](S76.md): each stock has its own 15 s as normal traffic, and one's session opens 18 s late.

Seeds 12094627951460 and 12094627952753 are no hangs. In each, a master's call meets the return of applications to their home. One machine refuses it after 40 or 13 ms, and the other after 190 ms more. That is the second cause of [T560](T560.md).

The page's other seeds pass, perhaps only because their timing has moved.

**Test.** P8's seed may fail for no other reason, in `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
