# P44: late keys and a small far store throttle their link

**Known issue.** Keys that reach a small far device late throttle their link, with no alarm.

**Found by** a model testing the link devices, with random mixes of their allowed habits. It is another case of [S39](S39.md) and [P36](P36.md). **Open, and not attempted.**

**How it shows.** Devices of 20 kbit/s, whose keys reach the far end 2 s late and whose far store holds 100, give 22 to 28% of their rate, with no fault. Rekeys at 60% load get `shortage` while 1,700 keys wait in the near device, and no alarm names the link.
The same devices give all of their rate if the near store is as small as the far one.

**Cause.** `Device::block_limit` keeps a block to a third of a smaller far store, and a device has one block under way at a time. A block takes as long as its last key is late, so the link gets a third of that store for each such wait.
Keys that have yet to arrive take no room there, and with equal stores there is no limit.

**Fix to try.** Let the limit grow while blocks are fetched whole and slowly, and fall back to a third when one is lacking. Otherwise give the bound in `docs/devices.md`, beside the one for round trips.

**Test.** `bugs/cases/p44_late_keys_and_a_small_far_store.py`.
