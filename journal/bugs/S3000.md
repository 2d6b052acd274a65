# S3000: once a backlog has filled a site's recorders, its calls with tokens stop for good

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

**Fix.** A source counts what its deeds would take at a recorder, and looks at the sum once a second. From 2 GiB, only pairs that hold up to 256 keys have room. The rest get `quota` with its alarm, and are slowed as any full pair is. From 3 GiB every pair gets `quota`.
A recorder now holds up to 5 GiB of one node's, so a new copy fits beside a stale one, and so does a recorder that 0.5.0 had filled. Past that it refuses only the entries that would add to it, so deletions and a new session's sweep go on.

**Elsewhere.** A node that fetched its deposits stopped after 2 GiB, and took that keeper to have given all. By reading, the rest of those keys were then lost. It now counts only the deeds that stay unchecked in its memory, against the same 5 GiB. A keeper that passes that counts as silent, so no key is denied on its word.

**Cost.** Two additions each time that a key changes. A lying node can cost its recorder 5 GiB, where it was 2.

**Tests.** `a_full_recorder_refuses_only_growth` in `machine/replication/recorder/recordings.rs`, and those at the ends of `stock/ledger/deeds.rs` and `stock/ledger/reclaiming.rs`, all in `crates/site/core/src`. Each sets a count in place of the gigabytes.
The simulator also ran the whole case once, with a master's name of 60 kB. That master got `quota` from about 2 GiB of deeds on, the recorder stayed, and another pair's tokens were served throughout. It was not run again on real processes.
