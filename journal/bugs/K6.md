# K6: an emptied leader hid a digest under spent pad

**Found by** a model testing the link devices.

**How it showed.** A link's leader lost its disk, and its device repeated keys. The leader sent a digest under their first bytes, and took a secret from them, before the follower refused the block.

**Cause.** The leader used a block's bytes on the word of its own record alone. The search excused this: its devices stopped repeating when a leader lost its disk.

**Fix.** The leader first sends only the IDs. The follower strikes out those that it has had, fetches and durably records the rest, and answers. Only then is a block made, so the fresh keys beside a repeat are kept too. Seeds go the same way.
The search's devices now repeat a key until both ends have lost their record, when nothing could know it.

**What lost.** Letting the follower record IDs without fetching them: a seed is not authenticated, so made-up IDs could have flushed its window. The first version kept one place for seeds and pad: a follower that awaited a digest from a leader that had lost its disk took no seed, which 3 seeds in 2,000 found.

**Cost.** A round trip for each block, and each ID crosses the network twice.

**Test.** `habits::an_end_with_an_empty_disk_hides_nothing_under_a_key_that_comes_again`, and the search.
