# S1060: a call that goes to both machines is refused for the quota that it has just filled

**Found by** a model tracing seed 10995116280190 of [S460](S460.md).

**How it showed.** With a standby and syncs of 60 ms, a pair that asked for its whole quota got `quota` for ever, although its slave had nothing to collect.

**Cause.** After 50 ms a client asks the other machine too. The first call had taken its keys by then, so the second was refused at once. The client took that for final, and dropped the first one's reply.

**Fix.** No call is refused as `quota` while the reply that filled its pair's quota has yet to leave.

**Cost.** Such a refusal waits for that reply's sync, and up to 10 ms more.

**Test.** `the_seeds_of_s88_and_s1060_pass` in `crates/lab/sim/tests/search.rs`.
