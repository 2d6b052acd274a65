# K4042: after an old disk, a key within a site can take the lifetime of its keepers' older keys

**Known issue.** It takes a lowered `key_lifetime_s`, a key or pad from before that at one of the site's keepers, an old disk, and a key whose age no keeper was told. That is one from the last 2 s before a restart, or one with no keepers. The key goes only to its own slave.

**Found by** a model that fixed [K4120](K4120.md).

**Cause.** An old disk may have missed a rise that has come and gone. A keeper's longest lifetime is the only sign of that, and does not say when it was in force.

**A fix to try.** Have the keeper say when that lifetime ended, in its source's running time. That needs a new field.

**Test.** `nor_would_it_give_it_that_of_a_keepers`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`.
