# W1492: an empty folder with a new storage key passes for a new machine

**Found by** a model using the product as an operator.

**What happened.** A machine got an empty data folder and a new `storage.key`. Its events were gone, and `audit verify` exited with 0.

**Promise broken.** `verify` exits with 1 for a trail that is restarted on a new disk (`docs/storage.md#verify`).

**Cause.** The fix of [W720](W720.md) guessed from a new storage key that an operator had replaced the machine, which then owed nothing.

**Fix.** A tip also names the key in the machine's certificate. A machine owes nothing only if its storage key is new and that certificate has been revoked, as `replace` and `remove-standby` do (`crates/site/store/src/audit/tip.rs`).
With [W1263](W1263.md)'s fix, that holds for a machine with no partner too.

**Tests.** `an_empty_folder_and_a_new_storage_key_do_not_pass_for_a_new_machine` in `crates/keybraid/tests/processes/trail_ends.rs`, and `a_trail_that_has_lost_its_tip_says_so_once_unless_its_machine_was_replaced` in `crates/site/store/tests/audit.rs`.
