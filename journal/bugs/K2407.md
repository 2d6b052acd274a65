# K2407: a single-path key loses its mark if its pair's terms narrow, its source loses its disk and its destination's goes back

**Takes** two bad disks at once, which is past the fault budget. The slave then got the key unmarked, although his pair now refused single-path keys.

**Found by** a model reading the fix of [W2144](W2144.md). Another has since shown it in the simulator.

**Steps.** A master takes a key under a token, over two paths, and moves to a node that has one path. Her retry there brings the key over that path, marked. Her pair then comes to refuse single-path keys.
Her first node loses its disk, and the slave's goes back to before it knew whose the key was.

Each of the three disks was kept, put back or emptied, with the first node up or down during the retry. The mark was lost in the 6 of those 54 cases that fit these steps. In 6 more, both ends' disks were empty and no key came.

**Cause.** A destination that may have forgotten such a retry marks the key, unless its pair refused one path when it was issued. With no owner, the present terms decide. The source names the owner as the two compare their ledgers, but one that has lost its disk does not know it yet, and never told it later.

**Fix.** Such a source has the key's deed from its recorder. It cannot check that until the key is back, so it names no owner. It only says that the key has a token and may take one path (`LedgerMessage::Laxer`), which can do no more than add a mark. A node of 0.5.0 skips that message.

**Tried.** Naming the owner once the deed was believed mended the slave that calls later, but not one that calls while the key is still on its way back to its source. To mark every key with unknown terms would bring back [W2144](W2144.md).

**Cost.** 17 bytes for each such key, after a lost disk.

**Test.** `a_key_that_took_one_path_keeps_its_mark_when_both_of_its_nodes_have_bad_disks`, in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
