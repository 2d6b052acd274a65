# W65: after a lost disk, a master's retry got other keys if its class had changed

**Found by** a model testing the operator's tools, with random changes under load.

**Cause.** The node looked for the call's [memo](W5.md) only in the stock that the call would use now. See [W62](W62.md) for a slave that has moved.

**Fix.** It looks in every grade, and the [question](L68.md) that it puts to each node covers them all.

**Limits.** A token can be guessed, and no third node may choose a shielded pair's key. So a pair that is now shielded does not get back an unshielded key from a keeper or a former home, and gets a shielded one from a former home only in a run that began with a lost disk. It gets new keys instead.

**Cost.** A source asks each destination once in each run, at the first call with a token.

**Test.** `a_retry_gets_its_keys_after_its_class_has_changed_…` in `scripted/keepers/unheard.rs`.
