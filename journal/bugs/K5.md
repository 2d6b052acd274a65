# K5: key outlived the devices that it came from

**Found by** a model testing the link devices.

**How it showed.** After `apply` replaced the simulator by real devices, keys still travelled under the simulator's pad, and stock that had crossed it was still issued.

**Cause.** A link's key was filed under its peer, which had not changed. Stocks knew nothing of links.

**Fix.** A link has a `generation` in the map, drawn afresh when a device leaves or the link is added again. A node stores the generations that its key was gathered under. When the map differs, at a change or a start, it erases in one commit that link's pools and secrets, and every shipment, lot, reserve and ready key that crossed it. Its stocks get new secrets.
Three windows needed closing too. Bookings and frames carry the source's generations, so a relay that has yet to hear declines. A `[[device]]` names its generation, so a node that has the new map and the old settings draws nothing. An answer from an old device is dropped.
A disk of format 4 has no such record, and every link of its time is in generation 0.

**What lost.** Discarding every stock at any change: it would empty the whole network for one link. A counter for the generation: two operators' copies could give one number to different devices. Naming the generation in `Hello`: a block is confirmed only if both ends' devices have it, so that adds nothing.

**Cost.** The link's reserve, and the stock that crossed it. Retiring a link or a relay now costs that stock too. A source that has yet to hear of the change goes on issuing old stock. An edit made only on a node's own machine is not seen.

**Test.** `devices/replaced.rs` in the simulator, `topology::no_key_is_served_from_devices_that_have_been_replaced` and `a_link_gets_a_new_generation_*`. The search replaces devices, and catches the planted `KeepOldDevicesKey`.
