# L785: one lost disk erases the trail of keys within a node

**Known issue.** One lost disk erases the trail of keys within a node. The promise was reworded after that failed a check.

**Found by** a model reading the journal against the code.

**Unfinished.** See the patch on [L721](L721.md).
