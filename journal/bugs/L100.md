# L100: a mask's holder could retire with the only copy of a mask

**Found by** a model [testing hybrid keys](../reviews/hybrid-keys.md). It is **fixed**.

**How it shows.** In a diamond, east held the mask of west's keys, and was retired with no warning and a clean status. West then lost its disk, and its slave got only `catching_up`. Release 0.2.0 delivered the keys.
With three possible holders the same came of retiring one while west was down with an empty disk.

**Cause.** A departure counted shares, and not masks. Only the mask's own node passes it on, and only to a node that was never its neighbour.

**Fix.** A node reports the masks that it holds. It is not retired while any keeper of their node has a share, or is silent. A drained node gets no more.

**Test.** `bugs/cases/l100_retired_holder_takes_the_mask.py`.
