# L1747: a link loses its reserve, uncounted, when its witnesses come back

After both ends of a link have been without their witnesses, the link's key in memory and about a whole reserve went when those returned. `keybraid_link_unkept_bytes_total` did not count it. No issued key was lost.

**Found by** a model testing [L1491](L1491.md) with a locked reserve. Release 0.4.0 does the same.

**How it showed.** Three relays were killed for 25 to 175 s, and started again. Of 717 kB drawn, 419 kB were neither sent, held nor counted. The link drew a new reserve from its device within 3 s, and logged nothing of it.

**Cause.** The witnesses had restarted together, so the next view began a lineage, and that costs the reserve ([frozen key](../../docs/protocol.md#frozen-key-and-witnesses)).
That view was the one that the node had proposed as they died. It named their dead runs, so the view after it began a second lineage.
In between the reserve counted as unlocked, and the 60 s of key that the link had drawn into memory was shelved, to be discarded too.
The counter knew only of trimming and of age.

**Fix.** A locked reserve stays locked until the commit with the ruling is witnessed. In the simulator, 382 kB went before, and now the 232 kB of the reserve.
The counter is now what came in, less what was used or is held, so it covers every way of losing key. The node logs a reserve that it gives up.

**What must still go.** The reserve itself ([L2273](L2273.md)). Restarted witnesses may have old disks, and both ends may have been paused while copies of them spent it, so no one can show it to be unspent.
Freezing it was not chosen: `thaw` is an operator's word that no earlier process still runs, and this one may be such a process. Restart witnesses in turn, which costs nothing.

**Test.** `witnesses_that_restart_together_cost_only_the_reserve_and_that_is_counted`.
