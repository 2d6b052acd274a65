# L55. A machine with a partner left with all of its trail's events

- **Found by** a model testing the operator's commands. It is another case of [L18](L18.md).
- **How it showed.** After `replace` or `remove-standby`, refused callers and operators' orders were in no trail. If the partner's clock was two minutes slow, nor were the last keys.
- **Cause.** A partner copies only entries about keys, by their time, and only a machine with no partner had its trail exported.
- **Fix.** The trail of every running machine that leaves is exported.
- **Cost.** An export for each removal, and the room for it. One that fails needs `--force`.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `the_trail_of_a_machine_with_a_partner_is_kept_for_its_events`.
