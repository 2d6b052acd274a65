# L1747: a link loses its reserve, uncounted, when its witnesses come back

**Known issue.** After both ends of a link have been without their witnesses, the link's key in memory and about a whole reserve go when those return. `keybraid_link_unkept_bytes_total` does not count it. No issued key was lost.

**Found by** a model testing [L1491](L1491.md) with a locked reserve. Release 0.4.0 does the same.

**How it showed.** Three relays were killed for 25 to 175 s, and started again. Of 717 kB drawn, 419 kB were neither sent, held nor counted. The link drew a new reserve from its device within 3 s, and logged nothing of it.

**Cause.** Not found.

**Test.** `bugs/cases/l1747_witnesses_return_costs_the_reserve.py`.
