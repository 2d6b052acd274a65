# A58: a file that could not be replaced left a change half made

**How it showed.** `node.key` was a mount of its own, as in a container. A renewal replaced `node.pem` and then failed. Later restrictions were ignored, and the node could not start again.

**Cause.** The record of a change had to be carried out before anything else, and the files were read without it.

**Fix.** The record is the change, and files are read through it (`crates/site/config/src/folder.rs`). Moving a text into its own file is only tidying. If the whole folder is read-only, the record is in the data folder, encrypted under the storage key.

**Not taken.** Keeping every change in the data folder. An old or empty data disk would then undo revocations and renewals on every node, and a hung one would stop all changes. Only a read-only configuration now pays that price.

**Tests.** Those in `folder.rs`, and `bugs/cases/a58_files_that_cannot_be_replaced.py` with real mounts.
