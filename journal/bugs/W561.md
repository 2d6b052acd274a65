# W561: expired keys fill a quota while the witnesses are away

**Found by** the last check's fault search: `keybraid search --seed 10995213278445`.

**Cause.** A key that a retry could get is first withdrawn, and ends only once the witnesses have that commit. Until then it counts as uncollected.
In that seed keys live for 3 s, and two of the other three nodes are down. The node refuses 48 keys under a quota of 128, with at most 48 that have not expired.
It could not have served a call with a token anyway, so only the reason is wrong.

**Fix.** A key leaves its pair's quota as it is withdrawn. Seed 8796190027047 of [S796](S796.md) was the same bug.

**Test.** `the_seeds_of_w561_and_s560_pass` in `crates/lab/sim/tests/search.rs`.
