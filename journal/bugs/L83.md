# L83: a rollback that no witness sees still gave a retry keys that were erased

**Known issue.** Two retries of a call that a slow disk refused get different keys if the master's node goes back, between them, to a disk from just before the first keys were given up. The slave can collect either.

**Found by** a model testing the fix of [L79](L79.md), on real processes. It is another case of that bug.

**How it showed.** A slow sync refuses a call with a token, and its keys are given up and erased at both nodes 10 s later. The master's node then goes back by a second or two, to a disk from before that.
The retry gets those keys with 200, even if an earlier retry had others, and the slave gets 400. No `rolled-back` is raised.

**Cause.** A retry waits for the comparison, and is untied from keys that this finishes, only while `disk_may_be_old`. A stamp moves on every 4 s, so the witnesses vouch for a disk that is less far behind.
`expire_unseen` erased the keys once the untying was durable, which such a rollback undoes.

**Fix.** They are erased only once the witnesses have noted the untying, as for a grant. Any disk that still ties them to the token is then known to be old.

**Cost.** Such keys count in their master's quotas for as long as the node has no quorum of witnesses.

**Open.** A retry may get new keys before the witnesses have noted that. After such a rollback a further retry then gets the first keys, and the slave can collect either.
[The manual](../../docs/api.md#lost-replies) promises the same keys. `such_a_disk_gives_a_further_retry_the_same_keys_as_the_first` shows it in the simulator, and is expected to fail.

**Test.** `a_disk_from_just_before_…` in `scripted/keepers/given_up.rs`.
