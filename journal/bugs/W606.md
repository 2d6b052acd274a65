# W606: a finished key is given out again at its slave's next home

**Found by** a model testing the core.

**How it showed.** A slave read a key while the line to its master's node was cut, and moved. Its new home gave the key out again.

**Cause.** Only the source could say that a key was finished, and the first copy to arrive was served.

**Fix.** The source names the key's destination, and a former home says whether it would hold any key of its own with that ID. The two together show that it is finished. The new home waits 100 ms for that destination.
A former home's word alone would lose keys, since an ID does not name its destination.

**Test.** `a_key_that_was_read_is_not_given_out_again_although_its_source_has_not_heard` in `crates/lab/sim/tests/scripted/recovery/finished.rs`.

**Cost.** `Sighted` gains a last field, which 0.3.0 ignores. If the former home is silent too, no node that answers knows of the reading. An acknowledged key must be collectable, so it is served, and marked as a possible repeat.
