# A whole edition of a million applications

## The problem

A whole edition took a node from 200 MB to 1 GB ([P194](../bugs/P194.md)), and a revocation waited 20 s for the directory's lock ([P195](../bugs/P195.md)). The targets are 256 MB and a second.

## Revocations

A revocation that has not been begun after 400 ms is signed as an edition with nothing else, which needs no lock. It is one new mark on the name, so it needs no count either.
It is saved in `edition/urgent.json`, and sent to the application's own machines and 64 others. The next change of any command takes it in, and nodes let go of it once their edition has its marks.

| Option | Why not |
|---|---|
| Let go of the lock before sending | Making the edition is still over 10 s. |
| Let deltas pass while it is made, and sign it after them | The commit renames six links for each of 9,000 bundles, and the sorted copy takes seconds more. A revocation would wait for those. |
| Send only a delta's head | If the command were killed, nodes would await an edition that never came. |
| Keep it as one side of a race, as a removal's revocations are | The next change would be a whole edition, and in a stream so would each after it. |

Only the chosen one was built.

**What failed.** Nodes passed on the heads of these editions, which the next of them replaced. So each node awaited some for good, and every later command exited with 1. The tests had one revocation at a time, and only the measurement showed it. Such a head is no longer passed on.

## Memory

`python3 -m journal.measurements.large_directory 1000000` ends with a `sync`, during which an application is revoked every second. Each of its four nodes has a quarter of the applications.
These are single runs of builds at `opt-level = 2` with debug assertions, as root and so with locked memory, on a host with a load of over 100.

| | After a start, MiB | Peak | Revocations: median, longest |
|---|---|---|---|
| Files as streams, on two cores | 232 | 802 | 0.55, 1.64 s |
| The same with `MALLOC_CONF=narenas:1` | 232 | 755 | 0.53, 1.51 s |
| Streams, 20 bytes for a key's past, one arena, and no second reading for a neighbour | 112 | 196 | 0.54, 3.02 s |
| The same on eight cores | 114 | 194 | 0.48, 1.28 s |
| With a revocation's name sought in the signed list too, three runs | 114 | 195 to 198 | 0.48, 0.70 s |

One revocation in each earlier run fell between the edition's commit and its sorted copy. Its name had come by a delta, and was then in neither.

The three changes in the third row were not measured apart.

**A wrong guess** was that the files were the peak, and then that the arenas were. Most of it was a `BTreeMap` of one key for each of the node's own applications, in every configuration that something still held.

**Not solved:** an edition that itself names 250,000 enrolments, which is 12 MB. Its test took 138 and 126 MB. With the edition parsed as a stream, hashed in parts and saved without a copy it took 145 and 154, so that was taken out again.

Mapping the files would have left the parsers alone, but mapped pages are locked too. `serde_json` holds a whole string, and the inventory is one, so `struson` reads the records.

## Sending it

The operator updated sixteen machines at a time. By calculation, 9,000 machines at five round trips of 60 ms take three minutes so, and each that hangs held its place for 30 s.
Now 1,024 are asked at a time, in a random order, and only those that lack the edition wait for one of sixteen turns. Nodes pass it on meanwhile. Only the hanging machines have a test: the gain at that size was not measured.

With 5,000 nodes, their standbys and no applications, on two cores and with no node running: `bundle` took 13 s, an offline `apply` 3 s, `drain` 5 s and `status` 4.5 s, once each. `bundle` of a million applications took 400 s of CPU.
