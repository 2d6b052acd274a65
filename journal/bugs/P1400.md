# P1400: a planned hand-over stopped pairs within a site that use tokens

**Found by** a model, in a stress trial of 0.4.0 on real processes.

**How it showed.** With 12,000 keys within the site and lines of 4 ms, a pair there got no key for 1.7 s after `admin hand-over`.
With 320,000 waiting keys the command failed after 31 s, as the two machines took over from each other in turn.

**Cause.** Each run fetched every deposit, 8 KiB in each round trip, and each page began an heir's 20 ms of patience anew. A new token waited for all of that.

**Fix.** A run asks each keeper only for the deposits of keys above its disk's highest, and an heir's patience counts from its first question.
[The decision](../decisions/takeover-with-a-backlog.md) has that, the other work that grew with a backlog, and the figures.

**Tests.** The first four in `crates/lab/sim/tests/scripted/backlogs.rs`.
