# L45. The kept trail of a replaced machine lacked its last keys

- **Found by** a model testing the fixes to `admin`.
- **How it showed.** Under load, 12 of 143 acknowledged keys were missing from the trail that `replace` kept.
- **Cause.** The trail was exported before the save, while the machine still served.
- **Fix.** It is exported again once the machine has been told to stop, and takes the first export's place. If that fails, the first stays, and the command exits with 1.
- **Cost.** A second export. Under `up` the save ends the process, so only the first export is kept.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `the_kept_trail_has_the_keys_that_a_machine_issued_while_it_was_being_replaced`.
