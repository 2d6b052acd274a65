# A13: one caller's large bodies or pipelining delay a critical pair

**Found by** a model testing access control.

**How it showed.** A capped application with 63 kB bodies, or a revoked one that pipelined, made a critical pair late.

**Cause.** The line counted wake-ups of connections. A request that was already buffered skipped it, and a large one cost the same as a small one.

**Fix.** The line is fair queueing between callers, by work. Every request takes a turn, and a body costs a turn for each kilobyte. Only callers with one small request count towards the backlog by which others are refused, so a flood is refused by its own wait.

**What failed.** Strict classes in the line were rejected on paper: a refusal needs a turn too, so bulk calls would hang.

**Test.** `many_connections_or_requests_sent_ahead_give_a_caller_no_more_turns` and `large_bodies_and_large_answers_wait_for_small_ones` in `crates/site/https/tests/line.rs`.
