# K4143: a single-path key still loses its mark after K2407's two bad disks, if the slave's node is the source's recorder

**Known issue.** It is what the fix of [K2407](K2407.md) leaves.

**Found by** a model testing that fix, on 533d7285.

**Takes** two bad disks at once, which is past the fault budget, as K2407 was. The slave gets the key unmarked, although his pair now refuses single-path keys.

**Steps.** Copy the disk of `east`. Alice takes a key under a token at `west`, and moves to `leaf`, where her retry brings it over one path. Bob comes to refuse single-path keys. Start `west` with an empty disk, and `east` on the copy. Bob collects.

**Expected** the mark. **Got** none, in 12 of 12 runs in which the key came, whichever node started first.

**Control.** It is marked if either node keeps its disk, if Bob's terms stay, or if the copy is from just after the issue.

**Cause** (inferred). The fix needs the key's deed from the source's recorder. Here `west` had chosen `east` for that, so the deed went back with that disk. No run had another recorder. `leaf` still knows that the key took one path, and is not asked.

**Why it stays.** After those two disks, neither end knows on what terms the key was issued, and `was_laxer` (`stock/moved/late_marks.rs`) goes by the present ones. By reading, there are three ways, and no code was tried:

- To mark every key whose terms are unknown gives a false mark to each pair that has always refused one path. That was [W2144](W2144.md).
- To ask the master's later homes needs a new message, and makes `dec_keys` wait for a third node.
- A destination is already the last choice of recorder among equals. Ruling it out leaves a network of two nodes with none.

**Test.** `so_it_would_if_its_deed_has_gone_back_with_its_destination`, in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
