# W3722: after a lost disk, a finished key within a site comes back, and is recorded as `expired`

It takes one old or empty disk, before the key's keepers have heard that it is finished. That is about 0.1 s in health, which two of the first nine recorded runs met. While the keepers are down it has no bound.

**Found by** a model checking a record of clients, on bc15efe4. Release 0.5.0 has it too. It is what the fix of [W2310](W2310.md) left.

**Promises broken.** TRL7: a node records `unknown` if it cannot tell that a key went uncollected. With the keepers down, also KEY19: the slave can fetch the key again, marked as a possible repeat, although he read it over 0.6 s before.

**Steps.** Alice and Bob are both at `east`. Alice gets a key. Kill its two keepers. Bob collects it, and calls again until he gets 400. Start `east` on an empty disk, and the keepers on their own. Revoke Bob.

**Expected** `unknown`, or no entry. **Got** `expired`, beside the `delivered-copy`.

**How often.** Every run of the script. With no keeper down, 4 of 4 kills within about 0.1 s of the reading, and 0 of 3 from 0.2 s on. **Control:** it holds if the keepers run on.

**Cause,** by reading. Finishing the key deletes its deed at the recorder, which had said that it was in a reply. The keepers' deposits do not say so, and they hear of the end later. The new disk restores the key from them as waiting. Only keys between two nodes become `forgotten`, so `audit_end` takes this node's silence as proof.

**Fix.** A key within a site that is restored from a deposit, and not from the disk or the recorder, counts as forgotten. It then ends as `unknown`. That its slave can fetch it again is [K3684](K3684.md).

**Cost.** Such keys end as `unknown` although most went uncollected, and so may the keys with serials between them.

**Test.** `after_a_lost_disk` in `bugs/cases/w3722_finished_key_within_a_site_expires.py`, which failed without the fix.
