# P140: a backlog of shielded keys is sent again one by one

**Known issue.** Over a dry link, lost shielded keys go back at half again their size, so other pairs on that link go without for longer than they need to.

**Found by** the fault search, in seed 8796093022272, once far stocks changed its timing. It shows with some timings only.

**How it showed.** After old disks at the slave's node, 1,797 keys of 32 bytes went back in 20 s, nearly all in shipments of one or two, each with 16 bytes of check value and receipt. A pair on that link had no key 30 s after the last fault.

**Cause.** A lost key may take a link's last byte. So the link stays empty, and each shipment is the least that is allowed.

**Fix to try.** Wait for room for 256 bytes, unless a slave is asking.

**Test.** `a_hundred_seeds_with_poor_lines_…` in `scenarios/lines.rs`.
