# L1541: a node whose recorder is far and slow loses its last audit entries with its disk

A node with no standby stopped waiting for a recorder that was 75 ms away or more, once two syncs in a row had taken 170 ms with that. If it then lost its disk as the recorder crashed, no trail said who got those keys.

**Found by** a model reading the fix of [L1260](L1260.md), of which this was what was left.

**Cause.** A timer let the reply go (`Session::is_too_far`), since a call has 190 ms and each new call needs a new sync. Refusing would have refused every call for as long as the layout stood.

**Fix.** Every reply waits for the recorder's sync. A call that runs out of time is refused, and its work serves the next try:

| Call | What is kept |
|---|---|
| `enc_keys` | Its keys, for 3 s. The pair's next like call gets them after a new confirmation, unless a higher ID had left when it came (`service/overdue.rs`). |
| A retry | The sync that it began |
| `dec_keys` | That the recorder has a `delivered` for this key and certificate, so the next reply waits for no other |

That also ends [S460](S460.md). [The decision](../decisions/copying-the-trail.md#a-far-recorder) has what lost.

**Cost.** In such a layout each first try gets `overloaded`, where a call with no token was served. A near witness or a standby avoids that.

**What is left.** A node that is cut off from its witnesses serves on, which is the limit [L782](L782.md). One that was only between two recorders did too ([L2000](L2000.md)).

**Tests,** in `crates/lab/sim/tests/scripted/trail.rs`: `who_got_a_key_outlives_the_disk_of_a_node_however_far_its_recorder`, `a_node_whose_recorder_is_too_far_to_sync_in_time_serves_the_second_try`, `keys_that_wait_for_a_second_try_…` and `keys_that_a_second_try_has_taken_do_not_leave_after_later_ones`.
