# L60. The kept trail lacked a machine's last keys if its syncs took a few milliseconds

- **Found by** a model testing the operator's commands. It is the failure of [L45](L45.md)'s first fix, which has the cause and the fix.
- **How it showed.** With syncs of 5 to 300 ms, up to 12 acknowledged keys were missing in 11 runs of 17. A command that was interrupted made no second export at all.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `the_kept_trail_has_the_last_keys_of_a_machine_with_a_slow_disk`.
