# S3701: after a lost disk, a site serves nobody until its recorder has sent the deeds of every waiting key

**Known issue.** On a line of 10 Mbit/s that takes about 13 s for each 100,000 waiting keys.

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

**A fix to try.** Seal the recorder with the first page, take the role then, and fetch the rest as background work. Until that ends, refuse only calls with a token and calls for keys within the node.

**Test.** `bugs/cases/s3701_backlog_stops_a_site_after_a_lost_disk.py`. It scales the line and the backlog down to a fifth.
