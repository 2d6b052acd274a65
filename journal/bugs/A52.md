# A52: a change made while a node starts ends its wait for the one that it missed

**Found by** a model testing the fixes of [A49](A49.md) and [A50](A50.md). It is another case of [A45](A45.md), and was there before those fixes.

**How it shows.** `restrict bob amy` is run while bob's node is down. The node starts, and the edition takes 6 s to cross its lines. Meanwhile an operator who cannot reach it enrols another application.
Bob got 70 keys for alice, from 6 s to 14 s after the start, in every run.

**Cause.** The node sets the first edition aside and asks for its files. The neighbour has moved on, so it replies without those that it has replaced, and `CatchUp::take` settles its word.
The node now serves, though it is behind. When the neighbour names the second edition, `Shown::note` takes it for a new change, with `stops_service` false.

**Fix.** A holder hangs up if it lacks a wanted file and its edition has changed since it made the offer (`CatchUp::give`). Its word then stands, as after any broken connection.
So the node still waits when the second edition is named, and that one stops service too.

**Not taken.** The asker could leave the word standing whenever files do not come. But then a holder that has lost its files would cost every start its minute.

**Cost.** Such a start waits for the second edition too, within A45's minute.

**Test.** `a_node_hangs_up_when_asked_for_files_that_it_has_replaced_since_it_offered_them` in `crates/keybraid/tests/processes/daemon/service.rs`.
