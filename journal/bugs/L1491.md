# L1491: an idle node empties a device, and discards the key

**Found by** a model trying the product as a user.

**How it showed.** A mock device held one satellite pass of 3,906 keys, on a link of 0.093 kbit/s. With no demand it was empty within five minutes. Applications then got 804 keys, and `report` showed no discard.

**Cause.** A full link drew 1,024 bytes every 2 s, whatever its rate and whatever the device had room for, and trimmed as much off its reserve. Those draws were what showed a cut.

**The same mistake elsewhere.** Three more draws ignored the room:

- Key that was on its way to the far end did not count, so a slow far end had a reserve drawn several times over.
- Each of a link's devices was asked for the whole room.
- A reserve that was locked or frozen counted as empty, so a restart or a silent witness had it drawn again.

**Fix.** `appetite` gives the room, and `Intake::draw` shares out what is not on its way already. A link with no room reads the count each second, and draws only [probes](../decisions/full-links.md). The follower fetches only what the leader draws, so the far device keeps its key too.
What is still discarded is counted in `unkept_bytes`, which goes to the metrics and, hourly, to the history.

**Cost.** A status call a second on a full link, where it was one in 2 s. While a reserve is locked, memory holds 60 s of key beyond what is set aside, unless the reserve has room for more.

**What must still go.** A device with no usable count loses up to a fifth of the link's rate while the link is full. One that is loaded to the brim loses a sixteenth. Reserve key still goes at `reserve_age_s`.

**Test.** `crates/lab/sim/tests/devices/stored.rs`.
