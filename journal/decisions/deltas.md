# The directory changes by signed deltas

## The problem

One enrolment sent the whole directory to every node, which took 2 s at 100,000 applications. Any change also blocked final answers while it spread.

## The design

- An edition is a whole one and a chain of **deltas**. Each replaces some applications' lines, and has its own [head](heads-and-pieces.md). So races, `pull` and a starting node's wait work as before.
- A directory of 10,000 applications or more changes so. The operator's tool reads only the entries that a command names, from a sorted copy. Any other command, or 16 MiB of deltas, makes a whole edition.
- A node appends a delta to `deltas.jsonl`, and copies one of 256 shards of its index. It tells its contacts how far it has got, and one that is behind asks one of them.
- A delta's head has its revocations, so they hold across a gap.
- A final answer waits until the machine has reached what the others held, and stands unless a delta on the way has one of the call's names.
- `admin batch` makes up to 1,000 changes as one edition, from a file or a pipe.

| Option | Why not |
|---|---|
| A log apart from editions | It would need its own rules for races and for revoked operators |
| Deltas at every size | `applications.jsonl` and the bundles would fall behind, where scripts read them |
| Pushing each delta to every contact | A node would be sent it once for each |

## Measured

With a million applications, one enrolment was a delta of 1,512 bytes. The command took 1.8 s on a very busy machine, mostly in reading an `edition.json` of 53 MB,
which named each of the million enrolments. An edition now names 10,000 and counts the rest. The applications were lines and key records, with no certificates.
CPU, memory, start time, 100 changes a second and the speed of a revocation are not measured.

## Open

- A revocation or a move copies the core's whole map of those.
- The dashboard, `cluster.json` and the bundles show deltas only after the next whole edition.
