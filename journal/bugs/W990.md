# W990: a late change of `version_4_ids` makes a pair's IDs fall

**Closed.** The form of a pair's IDs is stored in every holder's book before its master gets the first key. A gateway whose setting differs logs a warning, and keeps to the stored form.

**Found by** a model reading the manual's stated limits.

**How it showed.** A master has had keys, `version_4_ids` is turned on, and its next ID is lower than its last. The same came of setting it on only one of a gateway's machines.

**Cause.** The label changes an ID's thirteenth digit, and nothing remembered which one a pair had had.

**Not chosen.** Refusing to start. That would stop the node's other pairs, and a machine with an empty disk would not know. Storing the form before the peer has relayed a key would keep an operator from turning it on after the peer refuses version 8.

**Not covered.** Release 0.3.0 stored nothing, so a pair is bound by its first key after the upgrade.

**Cost.** One more commit in a pair's first export of each run. After a change, that call is refused once.

**Test.** `a_late_change_to_version_4_ids_lets_no_id_fall`, in `crates/keybraid/tests/processes/gateway/outward.rs`.
