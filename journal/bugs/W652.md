# W652: after one slow call, `close` leaves collected keys for another caller

**Found by** a model testing the clients.

**What happens.** Tasks that share a client collect 16 keys. One later call is given up after 0.6 s. The client then works again, and is closed. Another caller with Bob's certificate still gets 15 of the 16 keys. They are marked as possible repeats, and stay on both disks for their lifetime.

**Trigger.** A node that pauses for over 0.5 s, and a call that is cancelled meanwhile. From reading, a pause of 2 s needs no cancellation, and any failed connection will do too.

**Promise broken.** docs/applications.md and crates/client/src/lib.rs, that `close` shows "every reply so far has been read, so that other callers get no collected key again" (CLI7). It is the rest of W58.

**Cause.** Only a later request on the same connection shows that a reply was read. One slow or failed call drops every idle connection with a reset (crates/client/src/sites.rs:105 and 108), although they are sound, and each still owes that evidence.

**The same mistake elsewhere.** From reading: the pool reuses its newest connection, so after a burst the others owe their evidence until `close`, and lose it at any restart of the node.

**Runs.** 2 of 2, and once by hand with a standby. The control, with no pause, holds. The script needs the Python package.

**Fix.** The idle connections of a suspect site are no longer reset. Each gets a last request in the background, and `close` waits for those. A connection that the node has lost can show nothing, and its key is then [marked](../../docs/api.md#lost-replies) for whoever asks again.

**Cost.** One small request for each idle connection, after a failed call.

**Test.** `bugs/cases/w652_close_after_a_slow_call.py`, which showed the bug before the fix.
