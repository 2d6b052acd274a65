# L29. A `move` after a hand edit forgot the application's real home

- **Found by** a model testing the operator's tools.
- **How it showed.** Her IDs went back, and her keys got 400.
- **Cause.** Hand edits were looked for at the save, when the command had already added a stay.
- **Fix.** They are taken as the directory is read, before any other edit.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `a_move_after_a_hand_edit_remembers_where_the_application_really_was`.
