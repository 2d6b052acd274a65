# L83: a rollback that no witness sees still gave a retry keys that were erased

**Found by** a model testing the fix of [L79](L79.md), on real processes. It is another case of that bug.

**How it showed.** A slow sync refuses a call with a token, and its keys are given up and erased at both nodes 10 s later. The master's node then goes back by a second or two, to a disk from before that.
The retry gets those keys with 200, even if an earlier retry had others, and the slave gets 400. No `rolled-back` is raised.

**Cause.** A retry waits for the comparison, and is untied from keys that this finishes, only while `disk_may_be_old`. A stamp moves on every 4 s, so the witnesses vouch for a disk that is less far behind.
`expire_unseen` erased the keys once the untying was durable, which such a rollback undoes.

**Fix.** They are erased only once the witnesses have noted the untying, as for a grant. Any disk that still ties them to the token is then known to be old.

**Cost.** Such keys count in their master's quotas for as long as the node has no quorum of witnesses.

**What that left.** A retry could get new keys before the witnesses had noted the untying. After such a rollback a further retry then got the first keys.

**The rule.** A token is not freed before its keys have gone. Any key that a retry could get is first stored as `Withdrawn`, whether it is given up or has expired, and ends once the witnesses have noted that. Its token gets `catching_up` until 3 s after that, through restarts too.
So such keys also outlast their lifetime at a source that has no quorum. A revocation still erases them at once.

**Test.** `a_disk_from_just_before_…` and `such_a_disk_gives_…` in `scripted/keepers/given_up.rs`.
