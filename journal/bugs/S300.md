# S300: a call just after a restore goes unanswered

**Known issue.** In about one seed in 2,000, a node that has just restarted from an old disk leaves a call unanswered for over 200 ms.

**Found by** the fault search: `keybraid search --seed 9895604651832`, and 9895604751101. Both fail in the same way with the map undivided.

**Cause.** Not traced. In each, another node restarted within 200 ms of this one.

**Test.** `the_seeds_of_s300_would_answer_every_call` in `crates/lab/sim/tests/search.rs`.
