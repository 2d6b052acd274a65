# S3001: a hub's backlog kills the relay that becomes its recorder

**Known issue.** Give each witness about 600 bytes for each key that may wait at the sites that it witnesses.

**Found by** a model testing the system's limits.

**Promise.** B11, SVC33, and the 1 GB that `docs/production.md` gives a relay. No page says that a witness needs memory for its neighbours' waiting keys.

**Takes.** a backlog within the default quotas, and one orderly restart of another node.

**Steps.** Give north and south 1 GB each, with `prlimit --data`. 240 pairs from west to east each leave 9,984 keys waiting, 2.4 million in all. The relays use 120 MB. Restart east, which is west's recorder.

**Expected** the relays are unaffected, or decline the work. **Got** west names north, and copies every deed to it. North aborts with `memory allocation of 171966480 bytes failed`. Both its links go down, for every pair that they carry.

It showed in 3 of 3 runs, one of them with 3.2 million keys. In two, north could not start again within its gigabyte. West went on serving, and south was not harmed.

**Control.** 614,000 keys.

**Cause** (read; sizes measured). A recorder holds each deed in memory, and took about 550 bytes for each with short names. `MAX_BYTES` (`core/src/machine/replication/recorder/recordings.rs`) allows 2 GiB for each node that it records, whatever the machine has. Any witness can be named, at any time. One failure was in `Folder::fold`, which reads a whole journal and opens every commit in it, on top of that.

**A fix to try.** Give a recorder one budget for all nodes, from a setting or its memory limit, and have it decline a session that would not fit. Better, keep a copy's deeds on disk only, since nothing reads them until a recall. Fold in parts. See [S3000](S3000.md) for what happens once no recorder has room.

**What stands in the way,** by reading. A budget alone would trade the relay's death for a stop of the hub's tokens, if all its witnesses are small. The hub would also have to learn that budget, and refuse as `quota` in time. Deeds on disk need a store that the core can read by range, and it reads records only as it starts. Neither was built.

**Test.** `bugs/cases/s3001_backlog_outgrows_a_relay.py`. It scales up what 76,800 keys cost.
