# P2433: clients stayed with the standby, and asked an heir too late

**Found by** a model testing failover.

**How it showed.** Three seconds after a hand-over under load, 772 to 800 of about 800 calls still asked the standby. And a pause one second after a stall of 130 ms missed 14 to 61 rekeys, which took up to 507 ms.

**Cause.** Nothing said that a reply had been passed on. And a client that has had a slow answer waits four times as long before it asks the other machine, or 200 ms if it has used up its second tries. At a busy site most clients are so all the time.

**Fix.** A standby marks its replies, and a client then turns to the other machine. While a client is patient, it tries the other machine at 50 and 100 ms, on condition that its partner is silent. The Rust, Python and Java clients do both.
The condition is in the path, so release 0.5.0 answers 404 and serves nothing. [The decision](../decisions/stalls-and-silence.md) has the other ways.

**Cost.** A call that takes over 50 ms can cost the standby two more requests, which it declines before it parses them. At twice a site's capacity, the first form of this may have made more calls late ([P2428](P2428.md)). A standby then took its own late reading for silence, which it no longer does. And it passed a silent partner's calls on to it again, where it now serves them only if it takes over ([P2435](P2435.md)). That case was not measured again.

Of the scripts that first showed it, that of the hand-over holds. That of the pause held in 9 of 10 runs on a very busy host, and the longest rekey then took 116 to 199 ms. In the other run it took 250 ms and 21 were missed, which is not traced. On release 0.6.0 it failed 13 of 14 runs on a crowded host, at up to 268 ms, and held 4 of 4 on quiet cores.

**Tests.** `crates/site/etsi/tests/hints.rs`, `crates/client/tests/suite/test_hints.py`, and `each_machine_tells_its_callers_of_the_other` in `crates/keybraid/tests/processes/standbys.rs`.
