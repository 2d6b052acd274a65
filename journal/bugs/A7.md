# A7. An earlier release's `admin` widened a CA and lifted a restriction

- **Found by** a model testing the clients and upgrades.
- **How it showed.** `trust-ca` of `7c3bf81`, run in a newer directory, let a CA for applications certify operators.
- **Cause.** The directory had no format number, and that release drops what it does not know from `inventory.json` and `ca.pem`.
- **Fix.** `map.json` has a `format`, since every release refuses a map with an unknown member. A later format is refused, as is an unknown member of `inventory.json`.
- **Cost.** After the first change under this release, every operator needs it.
- **Test.** In `crates/keybraid/tests/processes/upgrade.rs`: `the_first_change_gives_the_directory_a_format_and_a_later_one_is_refused`.
