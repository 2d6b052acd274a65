# L88: an original that was cut off erases the keys that its copy issued

**Known issue.** If a machine is cut off while a copy of it serves, and comes back after the copy has stopped, the copy's uncollected keys can be erased.

**Found by** the fault search, in seed 5497558140345, once it could cut off an original and spare its copy. Seed 5497558144240 looks the same, at a site with a standby. It has been shown only in virtual time.

**How it showed.** The copy issued a key and stopped. The original reached its witnesses before the slave's node, and that node then erased the key. Its slave got 400.

**Cause.** The original hears of the copy's lease, takes a higher one and renumbers its ready keys, all in a session that the destination has left.
Its next listing says that every unlisted key up to its highest is finished, and the copy's keys are below that. [L86](L86.md) had the same root, by way of a loan.

**What would mend it.** Either of these:

- A run that learns of a rival ends its sessions, and no session binds or renumbers before it has compared ledgers.
- A source claims to be complete only up to the last bind that the destination has confirmed.

**Test.** `a_copys_key_outlives_the_return_of_an_original_that_was_cut_off` in `crates/lab/sim/tests/scripted/found.rs` is expected to fail.
