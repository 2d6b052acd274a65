# S650: with one of two name servers down, our client never connects

**Found by** a model testing the clients.

**What happens.** The node is healthy, and `curl` gets a key in 5 s. Our client fails with "timed out", however long its deadline. So do Python and `keybraid key`. A tunnel agent that has to reconnect would get no key, and stop its tunnels at `max_age_s`.

**Trigger.** The node's URL has a host name, and the first server in `resolv.conf` is silent. The resolver asks the second after its default 5 s.

**Promise broken.** docs/applications.md, "A call is retried for 5 s, or as `with_deadline` sets" (CLI3): no deadline is long enough. It is the rest of S9.

**Cause.** Each try is cut off after 2 s in all (crates/client/src/lib.rs:42 and 197). That drops the `Site`, and aborts its dial (crates/site/etsi/src/client/site.rs, `Drop for Machine`). A look-up is noted only by the caller that is still waiting for it (dial.rs:39-40), so its answer is thrown away, and the next try starts another.

**The same mistake elsewhere.** From reading: the 2 s count progress as silence. So a line on which the handshake and the reply together take longer never gives a key either, as with the largest batch at 500 kbit/s.

**Runs.** 2 of 2. The control, where both servers answer, holds.

**Fix.** A look-up's own thread notes its answer, callers join one that is under way, and the last answer is used if a new one takes over 250 ms (`dial.rs`). A try that times out gives the next twice as long, which also serves a slow line.

**Cost.** After a dead connection the second try may take 4 s, not 2.

**Test.** `bugs/cases/s650_slow_look_up_outlasts_every_try.py`, which showed the bug before the fix.
