# A53: a starting node's wait ends if it asks for files while its neighbours are replacing them

**Closed.** By [a head for each edition](../decisions/heads-and-pieces.md). No reply ends a wait, only the edition itself. Test: `a_starting_node_waits_on_when_the_files_that_it_asks_for_have_been_replaced` in `crates/keybraid/tests/processes/daemon/catch_up.rs`. What follows is how it stood in 0.2.0.

**Found by** a model testing the fix of [A52](A52.md), of which it is what is left. It was there before that fix. It is **open**, and there was no time to attempt it.

**How it shows.** `restrict bob` is run while bob's node is down. The node starts, and the edition takes under 1 s to cross its lines. Meanwhile an operator who cannot reach it enrols another application.
With syncs of 80 ms at both neighbours, bob got 8 to 18 keys for a barred slave, until 2.4 to 2.8 s after the start, in 3 of 3 runs of up to five starts. It did not show with syncs of 15 ms, in 10 starts.

**Cause, from reading.** `CatchUp::give` hangs up only if the edition in force has changed. But `Reconfigurer::write` replaces the files several syncs before it puts the new edition in force.
In between, `Loaded::shared_file` finds another digest, so the holder replies without the file and the asker settles its word. Every contact that has named the edition must be in that window.

**Fix to try.** When a file is lacking, wait for the reconfigurer's `files` lock before comparing the editions.

**Test.** `bugs/cases/a53_files_asked_for_while_replaced.py`, which shows it by timing.
