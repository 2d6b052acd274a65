# P13: a machine that had handed over went on emptying a small device

**Found by** a model testing the clients and connectors.

**How it showed.** After `hand-over`, the old machine drew about 1,000 keys that nobody used.

**Cause.** The device's task emptied a small store by itself, for 10 s after the core's last draw.

**Fix.** That of [S20](S20.md): only the core orders a draw, so draws end with the node.

**Cost.** As for S20.

**Test.** The device crate's `a_small_store_is_drawn_from_only_on_an_order`.
