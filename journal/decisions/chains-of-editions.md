# Editions remember their ancestors by chains

**The problem.** An edition lists 1,000 ancestors, and claimed to follow anything with a lower number. So one side of a long race vanished ([L702](../bugs/L702.md)).

| Option | Growth | Verdict |
|---|---|---|
| Keep 8 bytes of every ID | A stream makes 432,000 editions a day, so megabytes | No |
| A counter for each copy of the directory | None | A copy or a backup forks it |
| A name for each command's run of editions, with its highest number | About 20 bytes for each command | **Chosen** |

Those figures are calculated, and only the last was built. A process goes on with a chain only from the edition that it signed last, and only once. So a chain never forks, even if a command stages twice.
A chain is named by 48 bits of its first edition's ID. So an edition from an earlier release is a chain of one, and needs no case of its own.

`forgotten` still rises, since release 0.3.0 reads it. If that release signs an edition, the record is dropped, and all up to that number counts again.
