# L231: an heir issued keys that its partner had told the destination to erase

**Found by** the fault search, in seed 8796113023376, with ordinary faults only, and in 8796113024073.

**How it showed.** A far call took ready keys, but its commit was slow to reach the standby. The call was refused, and the destination was told that its keys were finished. The standby took over, found them pledged and without an owner, and issued them. The slave got "not found".

**Cause.** Only keys that were given up while ready left the pledge before the destination heard of it.

**Fix.** So do keys that are given up after a call has taken them.

**Test.** `an_heir_issues_no_key_that_the_destination_erased_for_a_refused_call` in `crates/lab/sim/tests/scripted/distance.rs`. Both seeds have since drifted, and pass without the fix too.
