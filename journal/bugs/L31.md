# L31: a crash of all a node's machines lost half a second of audit entries

**Found by** a model that read the carve-outs, where it was C27. The keys whose entries were lost were listed as `in-doubt`.

**Cause.** A reply did not wait for its entry, which joined the next lazy commit.

**Fix.** Every reply with keys waits for the commit that holds its entries, and calls that come during one sync share the next. A key that is sent again waits for its entry too. While a sync has stalled no key is taken, and after a second calls are refused at once.
The listing of keys in doubt is gone, and so is the sending of entries to a standby ahead of their commit. Old `in-doubt` entries are still read.
A folder that an earlier release left in a crash gets a named gap at the upgrade, since nothing lists its keys any more.

**Cost.** A sync in each reply, so a node with no standby serves nothing while its disk hangs. A `dec_keys` that is refused for a slow sync has a `delivered` entry, and its repeat is marked.

**Tests.** `crates/lab/sim/tests/scripted/trail.rs`, and `audit::after_a_blackout_each_id_is_recorded` on real processes.
