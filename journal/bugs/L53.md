# L53. `replace` overwrote the old machine's kept trail with the new machine's

- **Found by** a model testing the operator's commands. It came from [L45](L45.md)'s first fix.
- **How it showed.** The new bundle was installed at the same address while the command waited for a silent node, and the kept trail lost all of its keys.
- **Cause.** The second export came after everything else, from whichever machine then answered.
- **Fix.** There is no second export. The machine refuses calls before the one that remains.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `the_kept_trail_is_not_that_of_a_new_machine_which_starts_at_once`.
