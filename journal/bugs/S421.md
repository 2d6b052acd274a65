# S421: a recovered pair stops when its recovery node loses its disk

**Known issue.** If a recovery node's disk is emptied while the site is cut off, a pair within that site can get `catching_up` there for over 30 s, even with the site back.

**Found by** the fault search: `keybraid search --seed 21990233286704`.

**Cause.** Not confirmed. The site seems to stop sending its mask after a recovery, so a node that has lost that never gets it again.

**Test.** `the_seeds_of_s421_would_serve_a_recovered_pair` in `crates/lab/sim/tests/search.rs`.
