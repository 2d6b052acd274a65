# K3024: moving a master to the recovery node revives a lost site's finished key

**Found by** a model checking a record of clients.

**Promise broken.** KEY31, KEY19 and SVC6. The key also outlives SEC11's 5 s, since running nodes can still rebuild it.

**Takes** one lost site, and plain commands that each exit with 0.

**Steps.** Alice and Anna are at `west`, and Anna's recovery node is `east`.

1. Alice gets two keys, the second under a token. Then `move alice --node new`.
2. `west` dies and is recovered. Run `evacuate west --to east --stopped` and `retire-node west`.
3. Anna reads the second key at `east`, with no token. Her next call for it gets 400.
4. After 13 s, `move alice --node east`.
5. Anna asks for that key again.

**Expected** 400. **Got** the key.

**How often.** 2 of 2. **Control:** if step 4 moves Alice to another node, Anna gets 400.

**Cause,** by reading. Only `west` would finish the pads, so the keepers hold them on. `new` therefore never ends its copy of the deed (`Estates::authorities`), and as no home of Anna's it is told of no visit. `east` erases its ended deed after 2 s, and the visit after `FINISHED_KEPT`. In step 4 it takes the copy from `new` as a fresh heirloom, and `awaits_heirloom` rebuilds the key. The first key only keeps the mask at `east`.

**Fix.** The recovery node erases a finished wrap's text, and has its keepers erase the pads. It keeps the rest of the deed, and the visit, until one says that its pad is gone. From then on no copy opens. A keeper believes a node at which the slave in its deposit has lived. [The decision](../decisions/ending-an-estate.md#copies-of-a-wrap) has the options.

**Cost.** One more message to each keeper. The token is free only once a keeper has answered. A keeper of release 0.5.0 ignores the message, so a retry for the finished key gets 503 until that is upgraded.

**Test.** `a_masters_deed_revives_no_key_that_was_finished_after_a_recovery` and `keepers_erase_the_pads_of_a_key_that_was_finished_without_its_site`, in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`.
