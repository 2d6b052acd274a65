# L3042: `backup` to a link or a pipe exits with 0, and the archive does not get there

**Found by** a model testing connectors and the operator's tools.

**Promise.** OPS25 and OPS2.

**Takes.** Plain use: a path that is linked to another disk, or a pipe to `gpg`, since the manual says to keep the archive secret.

**Steps.** Run `admin backup` with a symbolic link to an earlier backup, and then with a named pipe that has a reader.

**Expected.** The archive reaches the link's target or the reader, or the command refuses.

**Got.** Both print `Saved 37 files` and exit with 0. The link is replaced by a plain file, and its target keeps the old backup. The pipe is replaced by a plain file that holds the CA's key in clear, and its reader waits for good.
`backup -` writes a file named `-`, although `batch -` means a pipe. So `backup - | gpg` encrypts the one line of output.

By reading, root's `backup /dev/stdout` would replace that link with the archive. That was not run.

**Control.** A plain path gets the new archive.

**Cause, traced.** `back_up` (`crates/operator/cluster/src/backup.rs`) calls `files::replace`, which renames a temporary file over the path, whatever is there.

**Fix.** A path that a user names is followed through its links, and only a regular file is replaced. A pipe, a device and `-` are refused. `sign --out` goes by the same function.

**Test.** `bugs/cases/l3042_backup_replaces_a_link_or_a_pipe.py`.
