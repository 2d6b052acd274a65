# W625: a home that returns on an empty disk disowns a live key, so a retry gets a second one

The same bug as [W610](W610.md), whose page says where it stands.

**Found by** a model checking a record of clients' calls.

**What happens.** A retry with a token gets new keys at the recovery node. Its first key is still live, and the slave collects that afterwards.

**Trigger.** One bad machine and one pause, so within the fault budget.

1. A master and its slave live at one site, and only the master has a recovery node, or they have different ones.
2. The site is lost and recovered.
3. It starts on an empty disk while its recorder is paused, so it has yet to get its deeds back.
4. The master retries meanwhile.

By the code the pause only widens a window that every such start has, and that S560 makes seconds or minutes long.

**Promises broken.** RTY1, RTY3, RTY8, REC3 and DSK2. `docs/recovery.md` says that this retry "waits for the site's return".

**Cause.** `sight` (`crates/site/core/src/stock/fetches.rs:62`) answers `Gone` if `would_hold` and not `awaits_pads`. For a stock within the node, `would_hold` is always true (`is_caught_up` in `stock/ledger/mod.rs`), even before the run is admitted or its keepers have answered.
`absence` (`stock/forwarding.rs:451-459`) answers the same question for a slave, and does check `serials.is_leased()` and `reclaiming.may_turn_up`. On `Gone` the recovery node erases the deed 3 s later (`stock/salvage.rs:47-50`), and takes the token for new.

**The same mistake elsewhere.** By the code: `fetch` (`stock/salvage.rs`) also takes a retired home for `Gone`. If the slave has moved on from the recovery node, a retry there then erases the key's only wrap.

**Fix to try.** Give both callers one function for "this node would hold the key if it were unfinished", with the checks that `absence` has. Never end a deed whose heir is this node on another node's word alone.

**Runs.** 4 of 4. The control, in which the home keeps its disk, held.
