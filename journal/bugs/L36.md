# L36: one large key blocked the restoring of all others

**Found by** a model testing the core. After an empty disk in a shortage, a small key expired while its slave asked for it.

**Cause.** A shipment had to hold the newest owed key whole, and busy links never held 1 kB at once.

**Fix.** A key goes in parts of as little as 32 bytes, each over both lanes, and `Restore` names them all. See also [L24](L24.md).

**Cost.** Each part has its own check value and `resent` entry.

**Test.** `a_large_key_comes_back_over_links_…` in `crates/lab/sim/tests/scripted/delivery/resending.rs`.
