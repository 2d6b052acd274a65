# P3200: a retry away from its slave's home waits, if one keeper of a lost site's key never got its deposit

**Known issue.** It is what the fix of [P2502](P2502.md) leaves.

**Found by** the model that made that fix, by reading.

**Promise broken.** RTY3 and RTY16.

**Takes** a lost site, whose line to one keeper failed just before a call, and a master that then lives apart from its slave.

**Expected** the same key. **Got** `catching_up`, until the key is finished. The slave can collect it.

**Cause.** A reply waits for one keeper's deposit. A pad's seal names only the slave, so the other keeper cannot know that the asker is the master's home.

**Why it stays.** That keeper could send its pad to any home of the lost site's applications, but would then trust nodes that have no right to the key. A seal that names the master needs a new format of wrap. Moving the master to its slave's home ends the wait.

**Test.** `a_retry_gets_a_lost_sites_key_although_one_keeper_has_no_deposit` in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`.
