# L3725: a moved slave that goes on collecting keeps his bare keys from being wrapped

It is what the fix of [L2410](L2410.md) leaves. While he asks for a key at least every 5 s, only the site has the rest, and they go with both of its disks. `one-copy` is raised meanwhile.

**Found by** a model testing that fix, on bc15efe4. Release 0.5.0 has all of L2410.

**Promise broken.** DSK50: "A node wraps a bare key as link key allows". Here the links have key to spare.

**Steps.** Alice and Bob are at `east`, which has a standby. Kill its neighbours, and let Alice take 100 keys. Move Bob, and start the neighbours. He collects four keys a second for 20 s. Start both of east's machines on empty disks, and ask for the last key.

**Expected** the key. **Got** 400.

**How often.** Every run of the script. **Control:** it holds if he collects nothing in those 20 s.

**Cause.** `forwarded_at` holds up the wraps (`stock/local/wrapping.rs`) whether or not link key is short. It is one time for the whole node, so by reading one moved slave holds up every other's keys too.

**Fix.** The wraps wait only after a slave has asked again for a key that was still owed to his node. One who gets each key at his first call holds up none.

**Cost.** On short links, wraps can take link key until a slave's first call has failed. While any moved slave is kept waiting, the bare keys of all moved slaves still wait too.

**Test.** `a_moved_slave_that_goes_on_collecting_keeps_no_key_bare` in `crates/lab/sim/tests/scripted/standbys/fire.rs`. The script, which failed without the fix, holds with it.
