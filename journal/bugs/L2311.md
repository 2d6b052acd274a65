# L2311: audit entries are lost if a node with no standby and its recorder each lose a disk, however far apart

**Known issue.** No key is affected. `audit query` warns of both gaps, and `audit verify` exits with 1. A collector that is fed by `audit export --follow` keeps the entries.

**Found by** a model that traced an excuse of [the last check](../reviews/last-check-0.5.0.md#traced-afterwards).

**Trigger.** A node loses its disk, and every machine becomes ready again. Later the node that recorded for it loses its own. The other order does the same. A key's `issued` or `delivered` is then in no trail, and the caller's certificate is gone with it.

**Promise broken.** The fault budget allows "one bad machine at a time", and these entries cannot be replaced. `docs/storage.md` promises only that they outlive "the loss of either" disk. It does not say that they then have one copy for good, and no alarm does.

**Cause.** An entry is copied once. `TrailCopies::on_stored` forgets it when a recorder has synced it, so nothing sends it to that recorder's next disk. A node with a new disk fetches its deeds from the recorder, but no entries. Only a site's two machines refill each other.

**Smallest fix, not built.** A node that finds a recorder's disk to be old or empty enters the span of its own trail as spilled (`trail_copies/spilled.rs`), which reads it back and copies it again. It must know its former recorders, or do so for any witness.
For the other order, a recorder must send its copies back to a node that has lost its disk. That needs a new message.

**Test.** `bugs/cases/l2311_trail_after_disks_in_turn.py`, in which the node goes first. It showed in 10 of 10 runs on quiet cores, and 10 of 10 on busy ones. Its control held. The other order was staged once, with 20 s between the disks.
