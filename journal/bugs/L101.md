# L101: new keys took a mask whose holder was long dead

**Known issue.** A mask's holder that dies with its connections open goes unnoticed for up to 31 s. Keys that a lone node issues to its own applications meanwhile may have one copy, with no `one-copy` alarm.

**Found by** a model [testing hybrid keys](../reviews/hybrid-keys.md). It is partly fixed.

**How it shows.** The holder lost its disk and stayed down. 40 s later the node issued a key, with both keepers and two other possible holders running. It then lost its own disk, and the slave got 400. Release 0.2.0 delivered the key.

**Cause.** A mask stayed in use until another was stored. An idle node offers no other, and some nodes have one possible holder.

**Fix.** A mask takes no more keys once its holder has left any word unanswered for 1 s. A holder that dies silently beside an idle node is noticed only at the next reminder, within 30 s.

**Test.** `bugs/cases/l101_new_keys_under_a_dead_holder.py`.
