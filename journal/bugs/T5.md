# T5: some tests passed by trying again

**Found by** a model reading the tests.

**Cause.** A close shows that a reply was read only within 50 ms of the request. A busy machine made callers late, so three tests tried up to 20 times. A rule that worked one time in ten would have passed.

**Fix.** The 50 ms is one of the server's limits, and the server's tests of a prompt close widen it and try once. One of them runs curl. Those in which a close must be no evidence widen it too, or lateness alone would pass them.
The process test makes curl's two calls on one connection, which needs no timing. The tests of a late close keep the real limit.

**It came back.** Every reply waits for a sync, and hundreds of nodes shared one disk, on which a sync took up to 740 ms. So tests were made to ask again after a 503, three outside clients to fetch
for up to 60 s, and the tests of alerts to pass over a needless takeover. With the same tests' files in memory, and three tests on each core, no call was refused as `overloaded`, and none of those tests met a refusal.

So the files are now in memory, and those tests call once. The ones that also need prompt cores, which are the alerts and the outside clients, run in `tests/timed`, apart from the rest.
`served` in `daemon/` had asked again since the release, and now does so only after a crash, for two reasons and 30 s.

**What failed.** The tests of alerts repeat their last scrape for three minutes, so they must still wait until it lists no passing refusal. Without that, one failed once in 15 runs, just after it had killed a relay.

**The harness** waited out any broken connection and any 503, and some twenty calls any error at all, even a 400 for an acknowledged key. Now a call is made again only if nothing listens yet, or for 30 s after one of the four refusals that follow a start, a fault or a stall (`harness/calls.rs`).
In a run with two tests on each core, no call had needed anything else, or waited for over 0.7 s.

**The outside clients** in Python close after each call, and one missed the 50 ms with ten tests on each core. They now time their fetch. After one that took under 40 ms, a second must get 400 at once. Only after a slower one may it get the same keys, and the client then starts again with new ones.

**What is left.** A stall of over 1 s is a hang to `drill`, so it can still fail the process tests that run one. The harness cannot tell those four refusals from a busy machine's, so only `tests/timed`, the drills, the audit and the simulator fail on a needless one.

**Tests that had only been seen to pass.** Those of A30, A36, A45, K23, L5, L63, L65, L66, P13, P24, S32, S33, S45, S69, T3, W7, W9, W16, W19, W20, W22, W23, W28, W32, W33 and W73 were run with their fixes taken out. Each failed.

**Tests.** `https/tests/evidence.rs`, `a_second_fetch_by_curl_is_refused`, and `timed/outside_clients.rs`.
