# L20. A power cut left empty certificate and key files

- **Found by** a model testing storage.
- **How it showed.** After `enrol` or `request` and a cut, the files were empty or gone.
- **Cause.** Applications' identities were written unsynced, and `replace_file` and `request` did not sync the folder.
- **Fix.** There is no unsynced write any more. Each new folder's parent is synced too.
- **Cost.** Two syncs for each application that is enrolled or renewed.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `an_identity_is_on_the_disk_before_its_command_ends`, which reads the system calls.
