# P44: late keys and a small far store throttle their link

**Found by** a model testing the link devices, with random mixes of their allowed habits. It is another case of [S39](S39.md) and [P36](P36.md).

**How it shows.** Devices of 20 kbit/s, whose keys reach the far end 2 s late and whose far store holds 100, give 22 to 28% of their rate, with no fault. Rekeys at 60% load get `shortage` while 1,700 keys wait in the near device, and no alarm names the link.
The same devices give all of their rate if the near store is as small as the far one.

**Cause.** `Device::block_limit` keeps a block to a third of a smaller far store, and a device has one block under way at a time. A block takes as long as its last key is late, so the link gets a third of that store for each such wait.
Keys that have yet to arrive take no room there, and with equal stores there is no limit.

**Test.** `bugs/cases/p44_late_keys_and_a_small_far_store.py`.

**Fix.** While a block is under way, the leader goes on drawing at the link's nominal rate, for up to 3 s. The far end asks for a late key at least every 160 ms, where its waits grew to 1,280, so its store does not overflow meanwhile.
A far device that is slow, and not late, is overrun by that. The leader then stops drawing ahead for five minutes, and twice as long each time.
