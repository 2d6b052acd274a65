# K4224: after a lost disk, a key that was bound before a fall of the lifetime can take the longer one

**Known issue.** It takes a key that is issued after the fall, a slave that calls before its node has been told the key's age, and a lost disk at the master's node before that is told. The key goes only to its own slave. It is within the fault budget.

**Found by** the fault search, on seed 12094725605750, and traced by a model.

**Promise.** KEY21: a fall holds for later keys.

**How it shows.** A key is bound at 9.1 s. The lifetime falls from 40 s to 3 s at 11.5 s, and the key is issued at 12.0 s. Its source crashes 0.1 s later, and then loses its disk. It gets the key back at 22.4 s, serves a retry with it at 23.6 s, and still stores it at 41 s. The slave gets it at 27.1 s.

**Cause.** The slave's node dates the key by its slave's first call. It knows only when the key was bound, so it takes 40 s, as does every age of an issued key that it sends back. By the code, the source merges that with its deed's lifetime and keeps the longer. The checker allows for this only with a key that counts as collected.

**A fix to try.** Let a deed's lifetime replace one that the destination has only inferred. An age would have to say which it is, which needs a new field.

**Test.** `a_seed_of_k4224_still_gives_a_key_the_former_lifetime` in `crates/lab/sim/tests/search.rs`, expected to fail.
