# W87: after a long outage, a retry got a key that its slave's node had dropped

**Found by** a model testing the fixes of [L74](L74.md) and [P42](P42.md).

**How it shows.** A master loses a reply, and its node is down for longer than `key_lifetime_s` and 10 minutes. Its retry comes before that node has heard the slave's. It gets the key, and the slave a final 400 a moment later. That was so in every run.

**Cause.** A restart gives the source's copy a new lifetime, and `Ledger::replay` answers from it at once. The destination has [dropped](L74.md) its own. When the source hears that, `on_dropped` compares only the lengths of the two lifetimes, and ends the key that it has just given out.

**Fix.** The source notes when a retry gets a key that this run did not issue, and `on_dropped` sends such a key again, once. Making the retry wait for the destination would bring back [S72](S72.md).

**What that left.** The note was in memory, so the key still ended if the source restarted again before it had sent it, or their session broke just then. So did one whose retry came between the word of the drop and the sweep.
Reading for the same kind found two more: a retry in the last moment of a lifetime, and a source that crashed between telling the destination to erase a key and storing its own erasure.

**The rule.** Every reply with keys is a commit, a retry's too. What a source owes a master is one stored field of the key, `Promise`. A retry makes it `Renewed` before its reply leaves, and such a key is sent again whenever it is dropped.
A key that is to end becomes `Withdrawn` first, as in [L83](L83.md). A retry gets 503 for those, and in the last 0.5 s of a lifetime. Starting the lifetime again at each retry lost, since a client that polls would keep a key for good.

**Cost.** The link key for sending it again. A retry waits for a sync, and gets 503 while the disk is stalled.

**Test.** `a_key_that_a_retry_gets_after_a_long_outage_is_sent_again` and the three after it in `scripted/delivery/dropped.rs`, and `retried.rs` beside it. The finder's script had stopped showing it before this fix, for a reason that was not looked into.
A model testing the fix showed it on real processes with another: 5 of 5 keys got 400 before, and none after. The case of a second restart showed there too.
