# S3000: once a backlog has filled a site's recorders, its calls with tokens stop for good

**Known issue.** It takes about three million waiting keys, or more with short names.

**Found by** a model testing the system's limits.

**Promise.** SVC33, B7, B9. The manual's only limit on a backlog is 5,242,880 keys (SVC21), which gives `quota` to that stock alone. It does not state the recorder's 2 GiB.

**Takes.** plain use, with a backlog whose deeds pass 2 GiB. That is 3.1 million keys with names of 256 bytes. With short names it takes more than one stock.

**Steps.** Three nodes in a triangle, and a raised `quota_keys`. A master at west takes 3,584,000 keys under tokens, which nobody collects. Then revoke it, so that west has 6 waiting keys. Then restart every node.

**Expected** the master gets `quota` at some point, and other pairs are served. **Got** east fills as recorder, and then north. From then on, every other pair's call with a token, and every call within west, gets `catching_up`. Plain calls get `overloaded` in spells of seconds.

That lasted after the revocation, and after every node had restarted. East and north each kept 2.8 GB for keys that no longer exist. `status` said "No alarms", and advised starting west's witnesses.

It showed in 2 of 2 runs that waited for north to fill. In a third, an earlier form of the script revoked during a spell of refusals, before north was full, and service returned.

With four nodes and 4,500,000 keys, all of west's pairs, a critical one too, were already refused for 2 to 3 s at a time while the third recorder filled.

**Control.** 2,816,000 keys, whose deeds fit.

**Cause** (read; sizes measured). `Recordings::on_record` (`core/src/machine/replication/recorder/recordings.rs`) returns at once if `recording.bytes > MAX_BYTES`. So it also drops deletions, and the opening of a new session, whose sweep would erase the stale facts. Only `on_view` frees them, for a view that lists the machine nowhere. But a former recorder stays listed until a later one is whole, and none can be. `load` counts the same bytes again at a start. The node knows nothing of the limit, so it never refuses the calls that reach it.

**A fix to try.** Have the source count its facts' bytes, and answer `quota` to the masters that hold the most, below the recorder's limit. Let a full recorder take deletions and a new session's sweep, and refuse only growth. Raise an alarm, and state the limit.

**Elsewhere.** `MOST_BYTES` in `stock/ledger/reclaiming.rs` is another 2 GiB that honest deposits can reach: about a million keys of 8,192 bits within a site. By reading, a node that has lost its disk then takes that keeper to have given all, so the rest of those keys are lost unless another has their deeds. It was not run.

**Test.** `a_full_recorder_would_still_take_a_deletion`, in `crates/site/core/src/machine/replication/recorder/recordings.rs`. It shows why the stop lasts. The whole case needs 15 GB.
