# S78: each probe sent the ledger again

**Found by** a model that restarted a node behind a line of 10 Mbit/s. Its pair had no key for 4 to 18 s, while the line carried up to 36 MB.

**Cause.** A waiting call probes every 20 to 40 ms, and each probe had the other end queue everything unacknowledged again, behind the first copy.

**Fix.** Each segment names the latest one that has come from the other end. A message goes again only if the peer has had a later segment and still lacks it. The same field gives the round trip, which is added to the time that a peer has to answer.
A segment holds 16 kB in place of 1 MB, unless one message is larger, so a slow line still shows signs of life.

**Not taken.** A timer that follows the round trip would still fire behind a long queue, and would be late on a quick line.

**Cost.** About 4 bytes a segment. If the last message is lost and the receiver probes, it comes after two round trips in place of one. Only a broken connection or a full outbox loses one.

**Test.** `probes_have_nothing_sent_again_…` in `crates/site/core/src/channel/stream.rs`.
