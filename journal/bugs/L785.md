# L785: one lost disk erases the trail of keys within a node

**Found by** a model reading the journal against the code.

**Cause.** One machine made both entries of such a key, and no other stored them.

**Fix.** The recorder keeps a copy of each, as [L721](L721.md) describes.

**Test.** `bugs/cases/l785_trail_of_keys_within_one_node.py`.

**Cost.** That of [L721](L721.md): each such key adds two entries to the recorder's trail. It was not timed alone.
