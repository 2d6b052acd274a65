# K726: the keys that a slave's node last gave out stay on disk while it is silent, and until they expire if it crashed

**Limit of the design.** If a slave's node is killed, the keys that he read in its last 1.4 s stay on the master's disk until it is back, or they expire. So do those that he reads while it is cut off. If it has forgotten a reading by the time it is back, that key stays on both disks until it expires ([T781](T781.md)).

**Found by** a model testing storage.

**How it showed.** Bob collects ten keys, and shows that he has read them. His node gets SIGTERM 0.1 s later, and stops in good order. Eight seconds on, all ten keys can still be read from the `store.db` of Alice's node, which has run throughout.
They stay until his node is back or their lifetime is over, by default an hour. If the lifetime ends first, Alice's node records each as `expired`, although the other trail has it as `delivered`.
These are the newest keys, so they are the ones that protect traffic while Bob's site cannot rekey.

**Trigger.** Plain use: an orderly stop of a slave's node that has no standby. It takes every key that was read in its last 1.4 s, so under the brief's load, about one for each pair.

**Promises broken.** `docs/api.md#lost-replies`: a finished key leaves both nodes' files within 5 s (KEY20). `docs/threat-model.md`: "keys collected over 5 s ago are gone" (SEC11). The exception is only for the node that is down.
The threat model excuses a false `expired` if the master's node cannot hear the slave's, but here it could, when the key was read.

**Cause.** The destination holds back `Collected` and `Finished` for up to `REPORT_DELAY`, 1.4 s (`crates/site/core/src/stock/ledger_sync.rs:20,270-272`). Nothing sends them when the machine is told that it is stopping, and it stops 100 ms later (`node/src/engine/mod.rs`, `STOP_GRACE`).

**The same elsewhere.**
- By reading, a kill, a power cut, a cut or a lost site does the same for 1.4 s of keys, and only a shorter delay narrows that.
- A reading that comes after the engine has ended is dropped, although the connection is still answered (`engine/mod.rs`, `finish`; `receipt.rs`). With standbys, the key then stays on all four disks. That was seen at 2 or more of 10 stops under load.
- A source waits only 100 ms for the destination before it records `expired` (`ledger_sync.rs:28,231`). On a starved machine, a revocation had 26 entries call collected keys expired, with no fault at either node.

**Runs before the fix.** 2 of 2. The control, which waits 3 s before the stop, held.

**Fix.** A node that has been asked to stop reports at once, and in each turn until it ends. A source now also allows for the round trip and for its own lateness before it records `expired`; that part has no test.

A node that is killed or cut off can still take up to 1.4 s of readings with it. No delay would make that nothing, and the master's node cannot tell such a key from one that waits ([W38](W38.md)). The same holds for a reading that comes after the engine has ended.
A node that is cut off must go on serving its slaves, so no message could end those keys. Their source records them as `unknown`, and not as `expired`.

**After a crash.** Nothing shows that a slave has read his last key on each connection, and a reading from the last 0.6 s may be on no disk. The node comes back with the same bytes as if he had never had the reply, and in that case he may ask until the key expires.
[The one other rule](../unfinished/crash-as-close.patch) takes each loaded key that was in a reply as one whose connection closed. It erases the read key after a minute of newer ones, and the unread one too, which leaves the master alone with it. So it would turn [L1200](L1200.md) from a client's habit into the cost of any crash.
Storing each reading at once would cost a commit for each, and still leave every connection's last key.

**Cost.** A stopping node sends its reports unbatched. It was not timed.

**Test.** `a_node_that_is_stopped_first_reports_the_keys_that_it_has_finished` in `crates/lab/sim/tests/scripted/endings.rs`. `a_node_that_is_killed_would_have_reported_them_too` and the next show what remains. That one also compares the two disks, and has the unread key collected after 90 s. The one after it checks the trail.
