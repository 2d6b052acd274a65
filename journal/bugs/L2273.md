# L2273: a link discards its reserve when its witnesses restart together

**Limit of the design.** It is what [L1747](L1747.md) leaves. No issued key is lost. The node logs the loss, and `keybraid_link_unkept_bytes_total` counts it.

**How it shows.** The witnesses of both ends of a link are down together, and come back. The link gives up its stored reserve, and draws a new one from its device. Key that never left memory stays.

**Why it stays.** Restarted witnesses may have old disks, and both ends may have been paused while copies of them spent the reserve. So nobody can show it to be unspent, and to use it could use a pad twice.
An operator's `thaw` cannot vouch for it either. That is his word that no earlier process still runs, and these ends may be such processes.

**To avoid it,** restart witnesses in turn.

**Test.** `witnesses_that_restart_together_cost_only_the_reserve_and_that_is_counted`, in `crates/lab/sim/tests/devices/stored.rs`.
