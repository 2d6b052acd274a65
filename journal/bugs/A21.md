# A21. `remove-standby` left a `[dial]` line

- **Found by** a model testing the operator's tools.
- **How it showed.** That node refused every later edition, so a `restrict` did not hold there.
- **Cause.** Nothing dropped the line, or checked the settings against the new map.
- **Fix.** A machine that leaves or changes host takes its `[dial]` lines with it, and [L17](L17.md)'s check catches any other.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `a_machine_that_leaves_takes_its_dial_lines_with_it`.
