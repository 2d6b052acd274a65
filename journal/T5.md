# T5: some tests passed by trying again

**Found by** a model reading the tests.

**Cause.** A close shows that a reply was read only within 50 ms of the request. A busy machine made callers late, so three tests tried up to 20 times. A rule that worked one time in ten would have passed.

**Fix.** The 50 ms is one of the server's limits, and the server's tests of a prompt close widen it and try once. One of them runs curl. Those in which a close must be no evidence widen it too, or lateness alone would pass them.
The process test makes curl's two calls on one connection, which needs no timing. The tests of a late close keep the real limit.

**What is left.** A stall of over 1 s is a hang to `drill`, so it can still fail the process tests that run one.

**Tests.** `https/tests/evidence.rs`, and `a_second_fetch_by_curl_is_refused`.
