# T3303: the judge took a key that two machines had both renumbered for one that was used twice

**Found by** the fault search, on seed 13194139533319.

**How it showed.** An active machine was cut off, and sent a `Renumber` of [earmarked keys](../decisions/earmarked-keys.md) that never arrived. Its heir renumbered the same keys, as it may, and issued them. The judge reported `KeyBytesReused`, and then that the heir's keys were never bound.

**Cause.** The judge follows messages as they are sent, and let a key be renumbered from one ID only once.

**Fix.** After a second renumbering, the key stands under the higher of the two new IDs alone. It is still a violation if the key has been issued, owned or deposited under the other, if a master later gets the other, or if one run sent both.

**Test.** `a_key_that_is_renumbered_twice_stands_under_the_higher_id_alone` and the next in `crates/lab/check/src/wire/stock.rs`, and that seed in `a_hundred_seeds_that_aim_at_views_break_no_promise`.
