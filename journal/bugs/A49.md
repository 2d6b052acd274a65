# A49: a starting node serves under its old files while its neighbours fetch the new ones

**Found by** a model testing the fix of [A47](A47.md), of which it is another case.

**How it shows.** `restrict bob amy` is run while bob's node and both of its neighbours are down, and the three start together. With 3,000 applications and lines of 1 Mbit/s,
bob got keys for alice from 1.1 s to 4.1 s after the start, in every run. It lasts as long as the files take to cross two lines. Every change that is only in the files, such as `cap`, should be as late.

**Cause.** A neighbour has the small edition at once, sets it aside, and waits for its files. It then names the edition under `holds`, and no longer under `awaits` (`Shown::opening`).
The starting node takes the edition from it, asks for the files, gets none, and settles that claim (`CatchUp::take`). Word at second hand is closed too once the ID is known (`Claim::is_open`).
So it serves, though it knows that it is behind and its neighbour is still refusing for that very reason.

**Fix.** Word of an edition says whether some machine has its files, and stays open until those have come. Only a holder's own word is settled by what it sends. An edition that went ahead of a removal has no files, so nobody waits for them.

**Test.** `a_starting_node_serves_nobody_while_its_neighbour_fetches_an_editions_files` in `crates/keybraid/tests/processes/daemon/service.rs`.
