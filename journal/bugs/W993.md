# W993: a revoked caller's new connection is closed, with no 401

**Found by** a model running the tests on real processes while their cores were taken for 350 ms in every 3 s.

**How it showed.** `one_operator_cannot_crowd_out_anothers_revocation` got an early end of stream in place of an answer.

**Cause.** Each change of the configuration closed every connection of a caller in bad standing. That included one that was opened after the revocation, whose call was about to be told why it is refused. Our clients take a closed connection for a passing fault.

**Fix.** `Server::review` closes only the connections that have been in good standing. The others get 401 for each request, and are the first to lose their seats.

**Cost.** None on the path of a call. Not timed.

**Test.** `a_caller_that_loses_its_standing_gets_nothing_more_before_any_connection_is_closed` in `crates/site/https/tests/server.rs`.
