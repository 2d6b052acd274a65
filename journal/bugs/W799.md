# W799: a cut link raises no alarm while its reserve is full and its device's count stands still

**Known issue.** A cut link raises no alarm while its reserve is full and its device's count stands still. `status` gives its supply as unknown.

**Found by** a model reading the journal against the code.

**Still open.** Such a device answers just as a sound one with a full store does, as [W19](W19.md) shows. An alarm for that state would fire for sound idle links, and only drawing key to waste tells the two apart.
`a_links_supply_is_unknown_while_its_devices_count_has_stopped_below_its_backlog` expects the failure.

**Why it stays.** The only other answer draws and discards key from a device that shows no new key. That would drain a satellite's or courier's store while nothing is wrong ([L1491](L1491.md)), and breaks the promise that a full link leaves its device's key where it is.

The other four are fixed:

| What showed | Cause | Fix | Test |
|---|---|---|---|
| The trail said `expired` where it could not know ([W38](W38.md)) | Silence from the slave's node counted as its word | A node writes `expired` only if the slave's present home has had its say. Otherwise it writes `unknown`, or nothing before `finalise`. | `a_source_that_cannot_hear_the_slaves_node_does_not_call_a_key_expired` |
| `report` counted refused keys | It counted entries, which come before the answer | It counts answers ([W725](W725.md)) | `the_history_counts_no_refused_key_and_no_retry` |
| A hand-over that was refused in a minority said that it was begun | Any failure after the first order did | The command waits until its last order has lapsed. If the machine never gave way, it exits with 2. | `bugs/cases/w799_refused_hand_over.py` |
| A cap's debt was forgotten with a disk | Only the node's own commits had it | The recorder keeps it too, and a restart takes the larger | `a_debt_outlasts_a_lost_disk_until_it_is_paid` |

**Cost.** Every uncollected key of a slave that has moved since its issue is `unknown` at its source, which asks only the first destination. A capped master's call sends its recorder one more fact.
