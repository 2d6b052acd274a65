# L101: new keys took a mask whose holder was long dead

**Known issue.** A lone node goes on using a mask after its holder has died with its disk. Keys within that node then have one copy, with no `one-copy` alarm, and go with its disk.

**Found by** a model [testing hybrid keys](../reviews/hybrid-keys.md).

**How it shows.** The holder lost its disk and stayed down. 40 s later the node issued a key, with both keepers and two other possible holders running. It then lost its own disk, and the slave got 400. Release 0.2.0 delivered the key.

**Cause.** A mask stayed in use until another was stored. An idle node offers no other, and some nodes have one possible holder.

**Test.** `bugs/cases/l101_new_keys_under_a_dead_holder.py`.
