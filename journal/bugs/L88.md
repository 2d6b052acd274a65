# L88: an original that was cut off erases the keys that its copy issued

**Found by** the fault search, in seed 5497558140345, once it could cut off an original and spare its copy. Seed 5497558144240 showed it at a site with a standby. It has been shown only in virtual time.

**How it showed.** The copy issued a key and stopped. The original reached its witnesses before the slave's node, and that node then erased the key. Its slave got 400.

**Cause.** The original hears of the copy's lease, takes a higher one and renumbers its ready keys, all in a session that the destination has left.
Its next listing says that every unlisted key up to its highest is finished, and the copy's keys are below that. [L86](L86.md) had the same root, by way of a loan.

**Fix.** A lone source that hears of a rival binds and renumbers nothing in a stock until the destination has answered a later `Check` in the same session. A destination that has dealt with the rival opens a new session instead, in which the ledgers are compared first.

**With a standby.** That original was not alone, so it asked no `Check`. Its witnesses restarted, and so no longer called it replaced, but they gave it a lease above the copy's. It renumbered in its dead session, as above.
Under [views](../decisions/views.md) a lease is part of a view, and a leader stops at the first view that is not its own. Its next run compares ledgers before it binds.

**Not taken.** Ending every session would also empty the working pools, each time that the witnesses restart together.

**Tests.** Two `a_copys_key_outlives_the_return_of_an_original_…` in `crates/lab/sim/tests/scripted/found.rs`.
