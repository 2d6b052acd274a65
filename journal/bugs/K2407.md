# K2407: a single-path key loses its mark if its pair's terms narrow, its source loses its disk and its destination's goes back

**Known issue.** It takes two bad disks at once, which is past the fault budget. The slave then gets the key unmarked, although his pair now refuses single-path keys.

**Found by** a model reading the fix of [W2144](W2144.md). Another has since shown it in the simulator.

**Steps.** A master takes a key under a token, over two paths, and moves to a node that has one path. Her retry there brings the key over that path, marked. Her pair then comes to refuse single-path keys.
Her first node loses its disk, and the slave's goes back to before it knew whose the key was.

Each of the three disks was kept, put back or emptied, with the first node up or down during the retry. The mark was lost in the 6 of those 54 cases that fit these steps. In 6 more, both ends' disks were empty and no key came.

**Cause,** by reading. A destination that may have forgotten such a retry marks the key, unless its pair refused one path when it was issued. If nobody can say whose the key was, the present terms decide.

**A fix to try.** Mark such a key whenever its terms at issue are unknown, or ask the master's new home. The first brings back a part of W2144.

**Test.** `a_key_that_took_one_path_would_keep_its_mark_when_both_of_its_nodes_have_bad_disks`, in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
