# S1293: repeated voids spend a peer's rate, and healthy pairs are refused

**How it showed.** After a revocation, while a standby of the far slave's node is down, our voids are repeated and charged each time. If the peer has a low `max_keys_per_s`, other pairs keep missing rekeys.

**Found by** a model testing the fix of [A1241](A1241.md), which caused it.

**Promise broken.** A stopped standby, or one pair's revocation, costs other pairs no rekey. Stored voids are paced "so that they starve no pair" (`crates/site/gateway/src/peer.rs`).

**Trigger.** The peer has `max_keys_per_s = 25`, and its `west.standby` is stopped. Anna has had 128 keys, and is revoked. From 20 s later, Alice misses 24 of 49 rekeys, at two a second. With a rate of 50 and 512 keys she misses 8 of 49. The build before that fix misses none.

**Cause.** Each void gets `keybraid_void_goes_on`, so `work_off` (`chores.rs`) sends all of them again after at most 8 s, until they lapse. `admit_void` (`serve.rs`) charges each in full, and `admit` refuses every pair's keys until that is paid.

**The same mistake elsewhere.** Read, not run: a revoked pair's void is charged before it gets 503 ([W1111](W1111.md)).

**Fix.** `admit_void` (`peer.rs`) remembers a hash of each void that it has charged. Repeats go to a second allowance of the same size, so they hold up neither keys nor new voids. That covers a revoked pair's voids too.

**Not chosen.** Free repeats would leave a peer's work unbounded. An allowance for all voids would loosen the limit for new ones.

**Cost.** A peer that repeats itself can cause twice its rate of work. A void is charged as new once more at each machine, after a restart, and after 65,536 others. Nothing was timed.

**Test.** `bugs/cases/s1293_repeated_voids_starve_other_pairs.py`.
