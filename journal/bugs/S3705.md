# S3705: a lost site's backlog holds up every call with a token at its recovery node

**Found by** a model testing the system's limits, on 1be23e1e. Release 0.5.0 has it too.

**Promise.** REC1, that an application is served at its recovery node about 5 s after its home is lost. Also SVC33. Our clients send a token with every call. [S560](S560.md) foresaw this, but no known issue or page of the manual has it.

**Takes** a backlog within the default quotas, and one lost site.

**Steps.** Masters at west, whose recovery node is fifth, leave keys waiting under tokens. The kernel holds each node's line to 10 Mbit/s. Kill west. Another of its masters, with no waiting keys, calls fifth with a new token.

| Waiting keys | First key with no token | With a new token |
|---|---|---|
| 1,280, the control | 3.9 s | 4.2 s |
| 300,000 | 3.7 s | 35 s |
| 40,000 within the site | 3.7 s | 19 s |
| 100,000 within the site | 3.8 to 8.3 s | 26 to 43 s, in three runs |
| The same, with no limit on the lines | 3.9 s | 5.1 s |

A retry waited as long, and then got its keys, which its slave could collect.

**Cause** (read). `Bequests` (`core/src/machine/recovery/bequests.rs`) fetches all of the lost site's facts, a page at a time. Until the estate is whole, the node cannot tell that any token is new. [S3701](S3701.md) is the same at a node with an empty disk.

**Fix.** If the fetch takes over 300 ms, the recovery node first asks each recorder for [digests of all its tokens](../decisions/serving-before-the-deeds.md). A token with no such digest is new. They count only from recorders that are whole.

**Cost.** Retries and keys within the site wait for the digests too, which add a fortieth at most. It takes two new messages, so it works only after `finalise`. Retries still wait for every deed, as in [S3760](S3760.md).

**Test.** `a_new_token_does_not_wait_for_a_lost_sites_backlog_and_a_retry_does`, in `crates/lab/sim/tests/scripted/recovery/backlogs.rs`, fails without it. The tester's script was served 5.3 s after the kill.
