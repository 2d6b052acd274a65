# P140: lost shielded keys go back slowly over a thin, dry link

**Known issue.** Over a very thin, dry link, lost shielded keys go back in small shipments, so other pairs wait longer than they need to. They cost 12% more than their size at 12 kbit/s, 30% at 0.5 and 53% at 0.25.

**Found by** the fault search, in seed 8796093022272, once far stocks changed its timing. It shows with some timings only.

**How it showed.** After old disks at the slave's node, 1,797 keys of 32 bytes went back in 20 s, nearly all in shipments of one or two, each with 16 bytes of check value and receipt. A pair on that link had no key 30 s after the last fault.

**Cause.** A lost key may take a link's last byte. So the link stays empty, and each shipment is the least that is allowed.

**Fix to try.** Wait for room for 256 bytes, unless a slave is asking.

That seed now passes, and must. Its shipments have about 340 bytes, since keys that go again take larger parts ([S60](S60.md)).

**Test.** `shielded_keys_would_go_again_in_large_shipments_…` in `crates/lab/sim/tests/scripted/restoring.rs` is expected to fail.
