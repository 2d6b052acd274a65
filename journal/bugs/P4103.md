# P4103: bursts that take over 0.1 s to arrive are shed every second, at a site with a standby

**Found by** a model testing the fix of [P3860](P3860.md). It was in no release.

**How it showed.** Two sites each had both machines on one core, and 2,000 steady rekeys a second. Then 2,000 more pairs asked within 120 ms of each second. Of 36,000 rekeys, 15,364 to 22,616 were served in time, against 30,679 to 32,076 on 0.5.0. In some seconds more were refused than the burst had.

**Cause.** A line of 110 ms, or a rise that was taken for a surge ([P3606](P3606.md)), brought the bound on admissions into force. That starts from the steady rate, cuts it to a tenth while the queue is long, and asks every refused pair for a pause. The pauses then cost steady pairs their rekeys too.

**Fix.** A queue of 110 ms now refuses only the calls that meet it. It brings no bound into force and asks for no pause. That takes a queue that has stood for 0.3 s, or a rise that has lasted 0.2 s.

**Cost.** That of [P3606](P3606.md). The tester's script then served 25,763, 25,334 and 23,143, in turn with 20,602, 21,298 and 29,822 on 0.5.0. [The decision](../decisions/meeting-an-overload.md#bursts-come-first) has the runs, which a busy host made noisy.

**Test.** `bursts_that_pass_the_longest_queue_lose_only_their_excess` in `crates/site/node/src/key_service/throttle.rs`, which served 43% of a burst with the old rules.
