# L13: `status` was clean while keys had one copy

**Found by** a model testing the calls of applications.

**How it showed.** A node came back with an empty disk. The operator waited for a clean `status` and then emptied the other node of its pairs, which lost 186 of 621 keys.

**Cause.** `rolled-back` clears after 60 s, however many keys are still to be sent again. Nothing else showed them.

**Fix.** The alarm `one-copy` is raised by the node that owes keys, and by the one that waits for them, which alone knows when they are stored. A holder also raises it when its peer has lost the stock's secret,
since without link key the ledgers cannot even be compared. `status` fails on it, and `replace` and `retire-node` refuse a holder that runs. `/readyz` is unchanged.

**Cost.** After a lost disk, `status` stays red until the last key is back, which for keys that a slave has already been sent waits for spare link key.

**Test.** `restoring::an_alarm_lasts_until_every_key_has_two_copies_again` in virtual time, and `recovery::a_node_is_kept_while_it_has_the_only_copy_of_keys_that_another_has_lost` on processes.
