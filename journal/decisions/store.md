# A journal in front of SQLite

## The problem

Tidewater's nodes made about 9,000 small commits a second between them, and everything had to fit on two
cores. One busy pair of nodes writes 150,000 records a second. Whatever is deleted must leave the files
within seconds, and damage to a synced record must stop the node.

## What a commit costs

Each rekey here writes a record, deletes one and adds an audit entry. Commits were 2 ms apart, on ext4 in a
shared virtual machine. SQLite had `secure_delete`, a write-ahead log and a truncating checkpoint every 150
commits. CPU includes the kernel and the wake-up.

| Option | CPU, 1 rekey a commit | CPU, 300 rekeys a commit |
|---|---|---|
| SQLite, a row for each record | 204 µs | 954 µs |
| SQLite, a row for each commit | 151 µs | 672 µs |
| One write and `fdatasync` over zeros already on disk | 96 µs | 157 µs |
| The same with `O_DIRECT` and `O_DSYNC` | 101 µs | 109 µs |

SQLite alone would take 1.8 cores. Truncating its log, which erasure needs, makes each later commit grow a
file, so each sync also writes metadata. Direct I/O gained nothing on small commits, and not every file
system has it.

So a commit goes to a plain journal, and SQLite gets what is left after a second. SQLite still does the hard
parts: atomic changes in place, free space and the audit table. Recovery and the fold are one function, so
the recovery code runs every second and every commit is read back once.

The bare sync is most of what remains. On Tidewater at 8,300 commits a second, on a badly overloaded machine,
the nodes' disk threads took 1.0 core and their folds 0.24. Only fewer commits can lower that: once keys were bound
ahead, there were 550 a second, and the two took 0.12 and 0.11.

## Rows or packs

The first version gave each surviving record a row. It was fine while records died within the second, and
fell over when they did not. These two ran side by side.

| Load | Records last | A row each | Packs of 14 kB |
|---|---|---|---|
| 150 commits/s, 450 writes/s | 13 ms | 154 µs a commit | 142 µs |
| The same | 2 s | 207 µs | 172 µs |
| 500 commits/s, 150,000 writes/s | 4 ms | 508 µs | 463 µs |
| The same | 2 s | 3,239 µs; reached 79,000 writes/s, and commits stalled for 2.6 s | 716 µs |

Packs also hide record names, and let one digest show a lost or stale row. They cost an index of names in memory.

## A stall once a second

Four clients taking 128-key batches on 200 Mbit/s links waited 190 ms once a second, and were refused. The journal passed
its 32 MB limit within the second, and the commit that crossed it ran the fold itself. Now a full journal only wakes the
folding thread. One 10 s run each, on a shared machine:

| Fold early at | Batches | Refused | Longest wait (ms) | Median node (MB) |
|---|---|---|---|---|
| As it was | 14,257 | 40 | 192 | 338 |
| 100 MB, so nearly never | 14,693 | 0 | 33 | 276 |
| 8 MB | 18,458 | 0 | 9.5 | 159 |
| 2 MB | 17,894 | 0 | 9.5 | 117 |

4 MB was kept. On a quiet 32-core AMD EPYC, four alternating runs of 20 s, with the newer generator for both:

| | `57f07a3` | `e7df923` |
|---|---|---|
| Refused | 48 to 68 | 0 |
| Longest served wait (ms) | 138 to 165 | 14.5 to 20.7 |
| Median wait (ms) | 2.2 to 2.5 | 3.0 to 3.1 |
| Batches served | 24,793 to 25,329 | 24,402 to 25,179 |

The median rose because the clients no longer spend a fifth of their time stalled, during which the nodes bound keys ahead; that
is a guess, and was not measured. The later commit also stores each key's paths, among other changes.

## A precaution that was dropped

Both of those versions put a page of filler before each value, to push it onto overflow pages, for fear that
rebalancing leaves stale copies that `secure_delete` misses. Without the filler, carving found none of about
24,000 deleted rows in each of three workloads. The source of SQLite 3.55 shows why: `rebuildPage` zeroes the
gap. The filler went. SQLite is bundled, so its version is ours to choose.

## Durability, checked against SQLite's source

- With exclusive locking, `journal_mode = DELETE` only zeroes the rollback journal's header, which would leave
  old pages in it. `TRUNCATE` empties the file, and with `synchronous = FULL` syncs that.
- A process killed between that truncation and its sync leaves a fold that a power cut could still undo. So
  opening syncs the file before it wipes any journal.
- SQLite syncs the folder only when it creates a rollback journal, and ignores errors from that. The store syncs
  the folder itself when it opens.

## The audit trail

Entries ride in the commit, and become one row a second. There is no index: one by ID or name would cost a page
write for each entry, and searches are rare. A search decodes only the blocks whose bytes contain the ID or name.

The trail is why disk use does not level off in an hour: it grows until its retention limit, as it should. But most of
an entry repeats the one before. Over the trails of Tidewater's 48 sites:

| Bytes for each entry | In the blocks | In SQLite's pages | Searching a million entries |
|---|---|---|---|
| Uncompressed | 66.0 | 73.5 | 0.25 s |
| Deflate, level 6, tried offline | 23.6 | | |
| Zstandard, level 1: kept | 24.7 | 31.5 | 0.34 s |

At 50,000 rekeys/s compression is about 4% of a fold. Hashes cover the uncompressed entries, so exports do not depend on it.

## Cost at format 2

`cargo run --release -p keybraid-store --example measure` gave these figures on ext4, in a virtual
machine on an AMD EPYC that was busy with other work. CPU includes the kernel's time and the folds.

| | Figure |
|---|---|
| Opening, with 15 MB of records | 40 ms |
| From a delete to its erasure, slowest of 5 | 1.04 s |
| 150 small commits a second | 210 to 230 µs of CPU a commit |
| 500 commits a second, with 150,000 writes a second | 350 µs of CPU a commit if records last 4 ms; 620 µs if they last 2 s |
| Searching a million audit entries for an ID | 0.34 s |

On Tidewater at 3,000 rekeys a second, the 60 nodes made 550 commits a second. Their disk threads took 0.12
of a core, and their folds 0.11.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/storage.md) leaves out.

A header in each journal gives its length and the commit before the last, so a journal that has lost more is called damaged. Commits wait for a fold only if the disk falls 128 MB behind.

Waiting keys of up to 1,024 bits are stored 64 to a record, which is rewritten within 0.2 s of one being finished.

A returning machine copies the entries about keys that it lacks, as `refilled`. It finds them both by their dates and by their numbers, so a wrong clock hides none. Its partner first waits for its own queued writes.

Entries go in the order of storing, and a new machine stores its partner's old ones after the new ones that it gets meanwhile. So an entry that the size limit would drop well ahead of older ones is stored again.
Successive exports then have it twice, with the same time, and `audit` counts it once. A node that starts on a full disk stores nothing again.

Before format 5, replies left up to half a second ahead of their entries, and after a crash the node recorded every key on its disk as `in-doubt`.
`verify` lists those that no other entry settles. It names a gap where such a release had crashed just before the upgrade.

## Finer rules

[The manual](../../docs/storage.md) of release 0.5.0 leaves these out.

A write that nothing waits for is committed after 400 ms.

While syncs take 2 to 95 ms, up to eight commits overlap, unless that slows them.

Each batch's key is derived with HMAC-SHA-256 from a random 192-bit salt and the storage key.
