# K4120: after an old disk, a key within a site took the longest lifetime of any other pair's

It took a lowered `key_lifetime_s`, a key for another node that still waits from before that, and an old disk. The key goes only to its own slave. Release 0.5.0 has it too.

**Found by** a model checking a record of clients.

**Promise.** KEY21, that a fall holds for later keys. The threat model lets a lost disk add 3 s.

**Steps.** Alice takes a key for Bob, at another node, with a lifetime of 3,600 s. Lower that to 10 s everywhere. Alice takes a key for Carol, at her own node. Copy that node's folder, and restore it after a restart. Carol still gets the key after 26 s, in 5 of 5 runs.

In a recorded run, such keys were served after 84 s where the lifetime was 20 s. They had come back from their keepers.

**Cause.** `Ledger::on_longest_lifetime` (`stock/ledger/terms.rs`) gave the node's own stock each peer's longest lifetime, in case the old disk has missed a rise. That holds until a keeper gives the key's age, and the restart came before any was told it. The keys that came back from their keepers were probably [K3803](K3803.md).

**Control.** Without Bob's key, Carol gets 400.

**Fix.** A node that keeps no pad counts only if it names a longer lifetime than this disk knew its keys to have. A keeper's word always counts, which leaves [K4042](K4042.md).

**Cost.** An old disk can lose a rise that has come and gone, if every keeper missed it and it was no longer than another node's older keys' lifetime. A key between two sites already needs its one other holder to have heard ([L70](L70.md)).

**Test.** `an_old_disk_gives_a_key_within_a_site_no_lifetime_of_a_far_nodes_keys`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`. It fails without the fix, and the script that first showed it holds.
