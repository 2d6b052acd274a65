# W87: after a long outage, a retry got a key that its slave's node had dropped

**Known issue.** After a long outage of its master's node, a retry can get a key that its slave is refused, if either node restarts before it is sent again, or the retry comes just as the key is ended.

**Found by** a model testing the fixes of [L74](L74.md) and [P42](P42.md).

**How it shows.** A master loses a reply, and its node is down for longer than `key_lifetime_s` and 10 minutes. Its retry comes before that node has heard the slave's. It gets the key, and the slave a final 400 a moment later. That was so in every run.

**Cause.** A restart gives the source's copy a new lifetime, and `Ledger::replay` answers from it at once. The destination has [dropped](L74.md) its own. When the source hears that, `on_dropped` compares only the lengths of the two lifetimes, and ends the key that it has just given out.

**Fix.** The source notes when a retry gets a key that this run did not issue, and `on_dropped` sends such a key again, once. Making the retry wait for the destination would bring back [S72](S72.md).

**Open.** The note is in memory, so the key still ends if the source restarts again before it has sent it, or their session breaks just then. So does one whose retry comes between the word of the drop and the sweep that follows at once.
Each has a test that is expected to fail, after the fix's own: `it_is_sent_again_although_the_source_restarts_once_more`, `it_is_sent_again_although_the_session_breaks_…` and `a_retry_gets_no_key_that_the_sweep_is_about_to_end`.

**Cost.** The link key for sending it again.

**Test.** `a_key_that_a_retry_gets_after_a_long_outage_is_sent_again` in `scripted/delivery/dropped.rs`. The finder's script had stopped showing it before this fix, for a reason that was not looked into.
A model testing the fix showed it on real processes with another: 5 of 5 keys got 400 before, and none after. The case of a second restart shows there too.
