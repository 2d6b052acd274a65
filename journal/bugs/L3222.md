# L3222: a key within a site that comes back to an old disk gets a lifetime that has since been lowered

**Found by** seed 12094627905697 of the fault search, once [K3094](K3094.md)'s fix had made lifetimes exact. The slave there comes 0.6 s after the wrong end, and used to be served by luck.

**Promise.** KEY18: an unread key waits for the lifetime under which it was issued.

**Steps.** A key between two applications of one site is issued under a lifetime of 40 s. The site is killed, the setting is lowered to 12 s, and the site returns on an old disk that has the key's pads. The key ended 12 s later.

**Cause.** A key that comes back is given the longest lifetime that its keepers have named. With its pads on the disk and its deed from the recorder, it was back a moment before any keeper had been heard.

**Fix** (`stock/ledger/terms.rs`). It also gets the longest that the disk has for the stocks that the node leads, and any longer one that a keeper names later.

**Cost.** Such a key may be kept for longer than it was promised, as any key may be across a restart.

**Test.** `the_seed_of_l3222_passes` in `crates/lab/sim/tests/search.rs`.
