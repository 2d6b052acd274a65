# K4120: after an old disk, a key within a site takes the longest lifetime of any other pair's

**Known issue.** It takes a lowered `key_lifetime_s`, a key for another node that still waits from before that, and an old disk. The key goes only to its own slave. Release 0.5.0 has it too.

**Found by** a model checking a record of clients.

**Promise.** KEY21, that a fall holds for later keys. The threat model lets a lost disk add 3 s.

**Steps.** Alice takes a key for Bob, at another node, with a lifetime of 3,600 s. Lower that to 10 s everywhere. Alice takes a key for Carol, at her own node. Copy that node's folder, and restore it after a restart. Carol still gets the key after 26 s, in 5 of 5 runs.

In a recorded run, such keys were served after 84 s where the lifetime was 20 s. They had come back from their keepers.

**Cause,** by reading. `Ledger::on_longest_lifetime` (`stock/ledger/terms.rs`) gives the node's own stock each peer's longest lifetime, in case the old disk has missed a rise. That holds until the other end gives the key's age, and a key within a site has no other end.

**Control.** Without Bob's key, Carol gets 400.

**Test.** `bugs/cases/k4120_key_within_a_site_takes_anothers_lifetime.py`.
