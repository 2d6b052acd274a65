# A8. After an upgrade, `apply` undid `restrict`, `cap`, `move` and `retire-link`

- **Found by** a model testing the clients and upgrades.
- **How it showed.** The unchanged network file, applied after an upgrade, lifted all four.
- **Cause.** The list of what commands had set was missing from the older directory, and read as empty.
- **Fix.** A directory with no format is marked as not knowing. `apply` then refuses a file that loosens a limit, moves an application that has moved or links two existing nodes, until one file has agreed.
- **Cost.** Such a first file needs one `export` and `apply` before it. That goes for `9f647e8` too, whose directory may itself have been upgraded.
- **Test.** In `crates/keybraid/tests/processes/upgrade.rs`: `no_file_loosens_an_earlier_releases_directory_until_one_has_agreed_with_it`.
