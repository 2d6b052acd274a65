# L38: an old disk held back keys for a node that was retired

**Found by** a model testing the operator's tools.

**How it showed.** One node of an acknowledged key was retired, and the other then started from an old disk, by `take-over`. The key was on that disk, and was refused until it expired.

**Cause.** A key from an old disk waits until the two ledgers are compared, which a retired node never does.

**Fix.** It does not wait for a retired node. The key is delivered, or sent on to a slave that has moved, marked as a possible repeat.

**Cost.** A slave that had collected such a key since the disk's time can be given it again, with that mark.

**Test.** `moves::an_old_disk_gives_up_a_key_whose_other_end_is_retired_as_a_possible_repeat`.
