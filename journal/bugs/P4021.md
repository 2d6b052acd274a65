# P4021: a standby can answer a few milliseconds late as a large copy ends

**Known issue.** It takes a copy that changes many thousands of records, and a call at that standby whose time is up just then.

**Found by** a model fixing [P3592](P3592.md), of which it is the remainder. [P3591](P3591.md) is another such turn, at a recorder.

**Promise.** An answer within 200 ms.

**How it shows.** On seed 14293745361252, one call is refused after 201 ms. Six were late before that fix, by up to 24 ms.

**Cause.** The standby stores the copy's 15,000 changes in one turn of 15 ms, and the call's 192 ms end in that turn.

**Why P3592's fix is not used.** The standby does not know which part is the last. It would refuse sooner throughout a copy, and in a large one would pass on no call at all.

**A fix to try.** Have it refuse ahead once the last part has come, and store the copy in its next turn.

**Test.** `a_seed_of_p4021_still_has_a_standby_answer_late` in `crates/lab/sim/tests/search.rs`, expected to fail.
