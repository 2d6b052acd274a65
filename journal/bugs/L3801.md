# L3801: an heir can start without a key between two applications of its own site

**Known issue.** The key is on the failed machine's disk, and with its keepers and its recorder. No loss has been shown.

**Found by** the fault search, on seed 13194233733766, one of 500 in which views change. It passes before [the heir](S2417.md) was built.

**How it shows.** The standby is paused for a second, and then deaf. The active machine issues such a key meanwhile, and is killed. The heir takes over, and the search finds a waiting key on the other disk alone.

**Cause.** An heir may lack the last commits, by design, and should then get the key back as an old disk does. The check is from before heirs, and ends the run there, so it was not seen whether the slave gets the key. A tester lost no such key in 54 takeovers by an heir, on real processes.

**To do.** Let the run go on where an heir has taken over, and require that the slave collects the key.

**Test.** `a_seed_of_l3801_starts_an_heir_without_a_key` in `crates/lab/sim/tests/search.rs`.
