# L18. `remove-standby` after `replace` dropped audit entries

- **Found by** a model testing the operator's tools.
- **How it showed.** Keys were in no trail, and `audit verify` passed.
- **Cause.** A new machine copies its partner's trail in the background, and nothing waited for that.
- **Fix.** A machine reports that it is copying. `status` does not call its site covered meanwhile, and a removal waits for the copy, before and after the hand-over.
- **Cost.** A removal waits up to a minute for a long trail, and is then refused until it is run again.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `a_standby_is_not_removed_before_a_new_first_machine_has_the_whole_trail`.
