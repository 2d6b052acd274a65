# L46. A backup with an unsigned retirement could not be restored

- **Found by** a model testing the operator's commands.
- **How it showed.** `map.json` had `retired: true` for a node, by an edit that was not yet signed. `backup` exited with 0, and `restore` said that the file was not a whole backup.
- **Cause.** `back_up` listed the files of the network as it is after the edit, but archived them as they are on disk. `restore` takes the edit again, and needs the retired node's settings.
- **Fix.** A backup also has every file that the last edition lists. That covers a dropped standby and an unsettled race too.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `a_backup_with_an_unsigned_retirement_can_be_restored`.
