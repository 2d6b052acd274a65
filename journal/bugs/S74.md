# S74: a reserve of very many small pieces kept its link from opening again

**Found by** a model testing the core, from reading.

**How it showed.** Only in a unit test. A full reserve of 28-byte pieces took 6 MB to list, and a message may have 4 MiB. Every session begins with that list, so none could open until the pieces had aged out.
It takes over 400,000 pieces: a very slow link, or a device that holds only a few keys, with `reserve_s` far above its default. It was not run on real processes.

**Cause.** A reserve was bounded in bytes, and its list grows with its pieces.

**Fix.** The leader also discards the oldest pieces beyond 131,072 usable ones, and as many frozen. That bounds `Holdings`, `Unspent`, `Discard` and the stored list of frozen pieces.

**Cost.** A reserve whose pieces average under 128 bytes holds less than 16 MiB.

**What is left.** An earlier release's reserve that is already too long to list is not trimmed, since that takes a session.

**Test.** `pool::tests::a_reserve_of_the_smallest_pieces_can_be_listed_in_one_message`.
