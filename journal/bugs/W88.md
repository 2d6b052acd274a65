# W88: after a lost disk, a retry got the keys of an attempt that had been refused

**Found by** a model testing the core, from reading.

**How it showed.** First in the simulator. A call within a lone node was refused after one keeper had stored its memos, and that keeper was cut off. The next attempt was served, with other keepers. Then the node lost its disk.
The first keeper answered first, and a retry got the refused attempt's keys instead of those that its token had been given.
A model testing the fixes then showed it on real processes before the fix and not after, in one run each.

**Cause.** A call waited for the nodes that might have its memos only while none of its keys was back. But only the last attempt's keys count, and any node that is yet to be heard may have those.

**Fix.** Recalled keys wait for the other nodes as new keys do: for any that has named the token, for the rest of a later key's shares, and for up to 1 s for one that is silent.

**Cost.** After a lost disk, a retry whose keys are back can get `catching_up` for up to 1 s more if another neighbour is down, and for as long as a node that has named its token has no session.
Such a retry also starts that second for other calls to the same home.

**What that left.** If every keeper of the served attempt stayed silent beyond that second, the retry got the earlier keys.

**The rule.** No timer gives a known retry keys. Once this disk or any node has a record of the token, the call waits for every node that could have a later attempt, for as long as that takes. If the record is another node's, it waits even where the witnesses vouch for the disk,
since they miss a short step back. Only that token is refused meanwhile, so the pair's other calls go on. The second remains for a token of which nothing is known.

**Test.** `keepers::refused::a_retry_gets_the_keys_that_were_served_although_a_refused_attempts_are_back_first`, and `it_gets_no_others_while_the_served_attempts_keepers_stay_silent`.
