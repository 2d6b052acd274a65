# P3100: after lines have slowed for under a second, a gateway far below its capacity goes on refusing most calls

**Found by** a model testing the fixes of overload and failover.

**Promise.** With enough supply a call is served within 200 ms, and past capacity only the excess is refused. **New since 0.5.0,** with [P2201](P2201.md)'s fix.

**Steps.** One pair rekeys across a gateway 150 times a second, in about 10 ms each. Let the round trip of its master's lines grow to about 65 ms over 0.6 s, and then settle at 25 ms.

**Expected** every rekey, in about 60 ms. **Got** 58% to 61% refused as `overloaded`, until the run ended 12 s later, with no sign of mending. The rest were served in 60 ms.

**How often.** In 3 of 3 runs of the script on `f24f8afc`. Release 0.5.0 refused none in 3 of 3, and nor did the control, which goes to the longer round trip at once. With slow disks in place of slow lines, the refusals ended within 2 s.

**Cause,** by reading `ToPeer::review` in `crates/site/node/src/key_service/exports.rs`. `usual` follows a slower time only while there is no bound. If the quickest export settles between 30 ms (`STEADY_QUEUE`) and 80 ms (`LONG_QUEUE`) beyond the usual, the bound is steered down to `LEAST_BOUND`, but is not `is_long`, so it is not dropped.
Its own refusals renew it in `admits`. Four exports at a time then make 62 a second, for all that node's pairs to the peer, for as long as they ask for more. The rate that was served fits that.

**Fix.** A bound that has fallen to its least, and still misses its aim, is dropped. That time is then the usual one.

**Test.** `so_is_one_whose_peer_has_settled_at_a_little_over_its_aim`, in `crates/site/node/src/key_service/exports.rs`.
