# W24: the Rust client gives up early, and reports a refusal as a timeout

**Found by** a model testing the clients and connectors.

**How it showed.** With a deadline of 5 s the last try was at 3.3 s. With 0.5 s, a node that refused each try was reported as not answering.

**Cause.** It stopped once twice its pause would pass the deadline, and forgot the earlier error.

**Fix.** The last pause is shortened to end 200 ms before the deadline. A try that the deadline cuts short reports the error before it.

**Test.** `a_call_is_tried_until_its_deadline` and `a_refusal_is_reported_although_the_deadline_cuts_the_next_try_short` in `crates/client/tests/retries.rs`.
