# S60: a pair gets no keys long after the last fault

**Found by** the fault search, in 26,000 fresh seeds. It is fixed for nine of the ten, and **open** for 770010878.

**How it shows.** `keybraid search --seed N`, for 770004566, 770008152, 770009995, 770010661, 770010878, 770012818, 770016007, 1099512328480, 2199023956453 and 3298535583944.

**Cause.** The fix of [L33](L33.md). A shielded pair within a lone node needs two shares. If one stock had its share and the other was short, the call was refused and the share was discarded.
Its stock then shipped another, with the link key that the second was waiting for. So calls that came faster than the links could serve them got nothing, and used up all the key. No fault is needed.
In 770004566 that pair was critical, and starved a normal one too.

**Fix.** A share that its call does not use goes back among its stock's ready keys, and counts as served only once it is used. It is still discarded if its memo has been sent,
or if the stock has meanwhile changed its session, compared ledgers or discarded key by its path.

**What is left.** In 770010878 a critical, shielded pair's slave has moved to another node. Its keys of 1024 bytes are still being sent after it, about one a second, 30 s after the last fault, and a bulk pair gets `shortage` meanwhile.

**Tests.** `a_call_that_lacks_one_share_does_not_waste_the_other` in `scripted/keepers.rs`. `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs` has the open seed.
