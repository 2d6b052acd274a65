# L44. `retire-node` checked nothing if the machine that answered was not active

- **Found by** a model testing the fixes to `admin`. It is another case of [L12](L12.md).
- **How it showed.** After a power cut one machine of a site came back, and waited. `retire-node` exited with 0, and keys that only that site had got 400.
- **Cause.** The check passed over each machine that was not active, and nothing required that one was.
- **Fix.** If a machine of a node that leaves answers, an active one must. Otherwise the command advises starting the partner, or `take-over`.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `a_site_that_answers_but_has_no_active_machine_is_not_retired`.
