# W561: expired keys fill a quota while the witnesses are away

**Known issue.** While a node lacks a quorum of its witnesses, expired keys that were issued under an `Idempotency-Key` still count, so their pair can get `quota` although it has room.

**Found by** the last check's fault search: `keybraid search --seed 10995213278445`.

**Cause.** A key that a retry could get is first withdrawn, and ends only once the witnesses have that commit. Until then it counts as uncollected.
In that seed keys live for 3 s, and two of the other three nodes are down. The node refuses 48 keys under a quota of 128, with at most 48 that have not expired.
It could not have served a call with a token anyway, so only the reason is wrong.

**Fix to try.** While a pair has withdrawn keys, have its call wait for the witnesses.

**Test.** `keys_that_expire_without_a_quorum_would_fill_no_quota` in `crates/lab/sim/tests/search.rs`.
