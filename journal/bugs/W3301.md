# W3301: a retry got an ID below the heir's, from the disk of a machine that had been taken over from

**Found by** the model of the order of commits, at larger bounds than its tests had: a standby, no recovery node, two tokens, three calls and one bad disk. It took 19 steps, and was then staged in the simulator. It was not shown on real processes.

**Promise broken.** IDS3, within the fault budget.

**How it showed.** The active machine's line slowed to 100 ms each way, and its standby took over and served a pair. The standby's last word then reached the old machine, which took it for a sign of life and accepted that pair's next call, under a new token. It could not reply. The heir's disk was lost before the old machine had been sent a copy, so the old disk led again. The retry got the old machine's key, whose ID is below the heir's.

**Cause.** At a site that can do without its recorder, the active machine stored a token beside sending it to the standby. Only a timer kept a replaced run from doing so: it takes no call once its standby has been silent for 50 ms. A disk cannot tell afterwards whether such a token was answered.

**Fix.** The active machine's disk gets a commit with a new token only once the standby has received it, as it already did for a pledged stock. No heir had then served when the call was made. Later commits go to the standby at once, and keep their places behind it on this disk.

| Other ways | Why not |
|---|---|
| Drop such tokens when an old disk leads, unless the recorder has them | A reply waits only 60 ms for the recorder, so an answered token could get a second key |
| Date a word by the message that it answers | It is still a timer, and a standby whose connection is reset takes over at once |
| Store the token in a second commit, as a guarded site does | Two more syncs for each call |
| Begin no commit behind one that is held, as for pledges | Not run. A busy site would commit once in a round trip. |

**Cost.** One more message for each commit with a token. The disk's sync still ends before the recorder's answer, so with 2.4 ms trips the median rekey goes from 13.59 to 13.65 ms, and from 10.5 to 11.5 messages. A token's call that is under way as the standby fails has its own sync after that is dropped, and not before.

**Tests.** `crates/lab/sim/tests/scripted/standbys/replaced.rs`, which fails with the rule left out. `tests/models/order.rs` has the rule.
