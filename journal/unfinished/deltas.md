# The directory changes by signed deltas

`deltas.patch` applies to `0f63f152`. It has not landed.

## Where it stands

- It built, and 37 of 38 process tests for editions and catching up passed, with five of its own six. `each_change_to_an_application_is_a_small_delta_…` failed at its check of six deltas, each under 2,000 bytes.
  The cause was not traced, so its checks of a move, a restart and the next whole edition have never run.
- Two later edits were never compiled: a mend for a panic on `move` in `admin batch`, and the limit on named enrolments.
- Never run with it: the other process tests, unit tests, the extended fault search, the `delta` fuzz target, the wire samples, and the checks of modules and dependencies. The manual has nothing on it.
- It conflicts with later work in `crates/site/config/src`: `head.rs`, `loaded.rs`, and `gate.rs`, `mod.rs`, `rounds.rs` and `transfer.rs` in `spread`.

## The problem

One enrolment sent the whole directory to every node, which took 2 s at 100,000 applications. Any change also blocked final answers while it spread.

## The design

- An edition is a whole one and a chain of **deltas**. Each replaces some applications' lines, and has its own [head](../decisions/heads-and-pieces.md). So races, `pull` and a starting node's wait work as before.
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
which named each of the million enrolments. The patch now names 10,000 and counts the rest. The applications were lines and key records, with no certificates.
That run of the patch's `large_directory.py` then ended in the panic. So CPU, memory, start time, 100 changes a second and the speed of a revocation are not measured.

## Open

- A revocation or a move copies the core's whole map of those.
- The dashboard, `cluster.json` and the bundles show deltas only after the next whole edition.

## Its files

| File | Job |
|---|---|
| `crates/site/config/src/delta.rs` | An edition that holds only the applications that changed. Its ID is the digest of a body that names the edition before, so the last head vouches for all. |
| `amend.rs`, beside it | Puts deltas in force, at a cost that does not grow with the directory |
| `spread/relay.rs`, beside it | Spreads deltas on the open connections, without I/O |
| `crates/operator/cluster/src/{entry,lookup}.rs` | Lets a command read only the applications that it names |
| `crates/keybraid/src/commands/admin/batch.rs` | Many changes as one edition |
| `journal/measurements/large_directory.py` | Measures a large directory |

It is older than the fixes of [A60](../bugs/A60.md), [A61](../bugs/A61.md), [S89](../bugs/S89.md) and [W95](../bugs/W95.md), which change the same files in `spread`. Keep those when rebasing.
Their scripts need a large transfer, so make the missed change itself large once deltas are in.
