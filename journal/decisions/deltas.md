# The directory changes by signed deltas

## The problem

One enrolment sent the whole directory to every node, which took 2 s at 100,000 applications. Any change also blocked final answers while it spread.

## The design

- An edition is a whole one and a chain of **deltas**. Each replaces some applications' lines, and has its own [head](heads-and-pieces.md). So races, `pull` and a starting node's wait work as before.
- A directory of 10,000 applications or more changes so. The operator's tool reads only the entries that a command names, from a sorted copy. Any other command, or 16 MiB of deltas, makes a whole edition.
- A node appends a delta to `deltas.jsonl`, and copies one of 256 shards of its index. The maps of moves and revocations are persistent trees. It tells its contacts how far it has got, and one that is behind asks one of them.
- A delta's head has its revocations, so they hold across a gap.
- A final answer waits until the machine has reached what the others held, and stands unless a delta on the way has one of the call's names.
- `admin batch` makes up to 1,000 changes as one edition, from a file or a pipe.
- A command asks up to 64 machines and the applications' homes, and gives the slower half 250 ms. It gives them the delta, and only then tells the rest.
- The directory appends to its log, and each bundle has a hard link to it. A node never appends to a file with two names.
- When a connection opens, the machine that is ahead sends the heads of the revocations that the other lacks. Calls for pairs with it [wait](../bugs/A190.md) until the other has them all.

| Option | Why not |
|---|---|
| A log apart from editions | It would need its own rules for races and for revoked operators |
| Deltas at every size | `applications.jsonl` would fall behind, where scripts read it |
| Pushing each delta to every contact | A node would be sent it once for each |
| Asking every machine first | One that hangs held each revocation back for 5 s, and a continent always has one |
| Refusing a pair while its peer node has shown a later edition | It stops those pairs for all of a whole edition's transfer. They now wait only if a new connection has shown other revocations. |

## Measured

Builds at `opt-level = 2` with debug assertions, on four cores of a 32-core AMD EPYC machine that was busy with other work. All files were in memory, so a sync cost nothing.

`python3 -m journal.measurements.large_directory APPLICATIONS SECONDS` runs four nodes. Each application has a certificate. Changes come at 100 a second, beside 40 rekeys and 20 calls that deserve a 400.

| | 1,000, for 10 s | A million, for 30 s (two runs) | A million, for 450 s |
|---|---|---|---|
| One `enrol`, before the stream; after it | 98; 121 ms | 55 and 68; 122 and 110 ms | 72; 135 ms |
| Bytes of delta: one `enrol`; each change of the stream | Whole editions | 1,530; 433 | 1,530; not counted |
| A node's CPU for each change | 0.95 ms | 0.41 and 0.49 ms | 0.80 ms, with one whole edition |
| Rekeys missed; the longest | 0 of 412; 22 ms | 0 of 2,420; 18 ms | 0 of 17,942; 177 ms |
| 400s that became 503 | 26 of 205 | 0 of 1,208 | 435 of 8,998 |
| Ready after a start | 0.1 s | 1.1 and 1.5 s | 1.2 s |
| A node's peak memory, starting or in the stream | 48 MiB | 206 and 209 MiB | **1,074 MiB**, in the whole edition |
| A whole edition: time; a node's CPU; its peak | 0.1 s | 19 and 24 s; 6 to 7 s; **981 and 925 MiB** | 21 s; 7 s; **1,094 MiB** |

With 7.5 MB of deltas one `cap` took about 140 ms of CPU. A command at a full log of 16 MiB was not timed.

`python3 -m journal.measurements.revocation` times from the start of `admin revoke` until the last node has written the delta, on 100 nodes with no added delay.

| | Each run, in seconds |
|---|---|
| All run, having only just started | **1.55**, **2.91**, 0.85, **1.28**, 0.34 |
| Then one hangs and one is dead | 0.60, 0.59, 0.66, 0.60, 0.79 |

Across a cut that healed, with a round trip of 60 ms, none of 1,635 rekeys of the revoked application was served in five runs. That was by timing: on a slow line its node gave it keys for 13 s, until [A190](../bugs/A190.md) was closed.

## What failed

- An edition that named each of a million enrolments was 53 MB, and took 1.8 s to read. It now names 10,000 and counts the rest.
- After a restart a delta's revocation counted twice, by its line and by its mark, which shut out a name that had been enrolled again.
- The search runs the relay. Its seed 22 found that one revocation's head, from another machine's word, hid the earlier ones across a gap. A machine now counts what each peer has sent it.
- Writing a change's record as a stream took only a tenth from the peak of a whole edition. The pieces, the update and the replacement each still hold the 120 MB of files.

## Open

- A whole edition comes every 16 MiB of deltas, which is 6 minutes at 100 changes a second. It stalls a batch for 20 s, with the revocations in it, and nodes give no final denial meanwhile.
  A command that only revokes has twice the room. Pieces would have to go to disk as they come, for a node to stay under 256 MB.
- Each move makes every stock report to its peer, and each revocation starts a sweep of the node's keys. At a hub with five neighbours, 5,000 moves took 1 s and cost no rekey. A larger one was not tried.
- An open dashboard reads the whole directory again after a delta.
