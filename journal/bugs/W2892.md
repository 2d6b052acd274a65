# W2892: after a machine is killed, `report` can count too few keys, and state no doubt

No key is affected. [W2270](W2270.md) has the other errors that it states.

**Found by** a model trying the dashboard in a browser. It had 5,667 keys issued and 5,682 collected, with `in_doubt` at 0.

**How it showed.** Kill a standby under load, and then its partner. Start the standby, run `take-over --all`, and start the partner. In one of two runs the report had 335 of 381 keys. If the partner is stopped in order instead, the count is right.

**Cause.** The forced takeover plays no part. Counts are saved once a second, so any kill loses up to a second of them: 46 keys at 50 a second. The manual listed that among what can be missing, but `in_doubt` claims to bound the error, and nothing added to it.

**Fix** (`node/src/history/unsaved.rs`). The next run reads the audit trail from just before its predecessor's last sample ([or its last commit](W4161.md)) up to the crash. It adds each key that was issued or delivered there to `in_doubt`, in the predecessor's own hour. It does not count them, since some may have been saved, or counted by the partner.

**Cost.** After a kill under load, `in_doubt` is no longer 0, even if a standby was killed and every count is right. Each start looks through the index of the trail's last 200,000 entries, off the reply path. Until the machine runs again on that disk, nothing can say what it lost, and the report names it as missing.

**Test.** `what_a_killed_machine_had_yet_to_save_is_in_doubt_and_no_more_once_it_was_saved` in `crates/keybraid/tests/processes/history.rs`. It failed without the fix, and replaces the script, which with the fix reported 355 of 398 keys with 86 in doubt.
