# W53: `node --check` refused a node that had missed a retirement

**Found by** a model testing the operator's tools, as a lead.

**Cause.** A node that catches up from its neighbours gets the map, but not its own settings. It starts with a device to spare, which the check took for a slip.

**Fix.** The check passes a device whose link or peer is among the revocations. Any other device with no link is still refused, and so is a link with no device, which yields nothing until `sync`.

**Cost.** None.

**Test.** `daemon::settings::a_check_passes_the_device_of_a_link_that_was_retired`.
