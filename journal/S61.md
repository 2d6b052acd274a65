# S61: a pair with no uncollected keys is refused for `quota`

**Found by** the fault search, in 26,000 fresh seeds. **Open.**

**How it shows.** `keybraid search --seed N`, for 770003665, 770004182, 770005438, 770012340 and 1099512327906.

**Cause.** The checker is wrong. Each master held over 1,280 keys that its slave had taken with no sign of reading them. The [API](../docs/api.md) counts those in a master's ten quotas, and the checker knows only the pair's own.

**Fix to finish.** [S61.patch](S61.patch), on top of [L68.patch](L68.patch), has the checker count them too, and has [W56](W56.md)'s fix. The scripted tests and 2,000 seeds pass with it. It changes a check, and nobody else has reviewed it.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
