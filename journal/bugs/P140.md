# P140: lost shielded keys went back slowly over a thin, dry link

Over a very thin, dry link, lost shielded keys went back in small shipments, so other pairs waited longer than they needed to.

**Found by** the fault search, in seed 8796093022272, once far stocks changed its timing. It shows with some timings only.

**How it showed.** After old disks at the slave's node, 1,797 keys of 32 bytes went back in 20 s, nearly all in shipments of one or two, each with 16 bytes of check value and receipt. A pair on that link had no key 30 s after the last fault.

**Cause.** A lost key may take a link's last byte. So the link stays empty, and each shipment is the least that is allowed.

**Fix.** Unless a slave is waiting, a shipment waits for room for 16 times its check value, for up to 10 s after the last. Without that limit, live calls could keep the link too low for good.
At 0.5 kbit/s the keys now cost 9% more than their size, where they cost 30%.

**Cost.** On such a link, one key may get its second copy up to 10 s later. The last of them gets it sooner.

**Test.** `shielded_keys_go_again_in_large_shipments_…` in `crates/lab/sim/tests/scripted/restoring.rs`.
