# S3701: after a lost disk, a site serves nobody until its recorder has sent the deeds of every waiting key

**Found by** a model testing the system's limits, on 1be23e1e. Release 0.5.0 has it too.

**Promise.** SVC34 and SVC33, that a pair is served again 10 s after an empty disk, and all within 30 s. Also B11. The fix of [S560](S560.md) said that a larger backlog takes longer, but no known issue or page of the manual gives a time.

**Takes** a backlog within the default quotas, and one lost disk at a site with no standby.

**Steps.** Ten masters at west leave keys waiting. The kernel holds each node's line to 10 Mbit/s. Start west with an empty disk. A critical pair with no waiting keys asks for a key, with no token.

**Expected** a key within 10 s. **Got** `catching_up` for every pair at west. Meanwhile `status` advises starting its witnesses, which are running.

| Waiting keys | First key, one run each |
|---|---|
| 150,000, under tokens | About 27 s |
| 300,000, under tokens | 41 s, and 35 s on 0.5.0 |
| 300,000, with no tokens | 29 s |
| 900,000, under tokens | 117 s |

**Control.** With 1,280 keys, or with 300,000 and the disk kept, the script's first call after 4 s was served.

**Cause** (read). `Recall::is_done` (`core/src/machine/replication/recorder/recall.rs`) lets a run propose a view only once every recorder has given its last page. So the node has no role until it has all deeds, although a new call with no token needs none of them. The pages fill the line, so fetching them faster would not help.

**Fix.** After a second of fetching, the recorder sends [digests of the tokens](../decisions/serving-before-the-deeds.md) in place of the deeds of keys for other nodes. The site then serves, and fetches those deeds in small pages. Only a call whose token has such a digest waits for them. [S3760](S3760.md) is what is left.

**Cost.** A retry waits a little longer than before. If the recorder dies meanwhile, those retries wait until it is back, retired or given up. It works only after `finalise` ([W3880](W3880.md)).

**Tests.** Both in `crates/lab/sim/tests/scripted/backlogs/lost_disks.rs` fail without it. The tester's script was served after 3.2 s on real processes.
