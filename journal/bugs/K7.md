# K7: a key that was sent again took one path

**Found by** a model testing the delivery of keys. After a lost disk, a pair that refuses single-path keys got one, a SKIP slave got 401 for good, and a restored master's slave was not told.

**Cause.** Restoring took any route, and marked only the receiver's copy.

**Fix.** A two-path key is sent again only over two paths. It takes one only for a slave that is asking, if neither application refuses that, and the sender marks its own copy first. Moves use the same code.

**Cost.** Such a key has one copy while only one path is left.

**Test.** `a_key_waits_for_a_second_path_…`, `a_masters_node_gets_no_key_back_over_one_path` in `crates/lab/sim/tests/scripted/delivery/resending.rs`. The fault search now checks the slave's marks.
