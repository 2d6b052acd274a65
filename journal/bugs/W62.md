# W62: after a lost disk, a master's retry got other keys if its slave had moved

**Found by** a model that recorded clients' requests and checked them against the promises.

**Cause.** The node looked for the call's [memo](W5.md) only in its stock with the slave's present home.

**Fix.** It looks in those with the former homes too, and asks them first, as in [W56](W56.md).

**Cost.** After a lost disk, a former home that is dead holds up the pair's calls with a token for 1 s, once.

**Test.** `a_retry_gets_its_keys_after_its_slave_has_moved_…` in `scripted/keepers/unheard.rs`.
