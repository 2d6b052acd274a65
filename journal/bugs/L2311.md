# L2311: audit entries are lost if a node with no standby and its recorder each lose a disk, however far apart

**Found by** a model that traced an excuse of [the last check](../reviews/last-check-0.5.0.md#traced-afterwards).

**Trigger.** A node loses its disk, and every machine becomes ready again. Later the node that recorded for it loses its own. The other order does the same. A key's `issued` or `delivered` is then in no trail, and the caller's certificate is gone with it.

**Promise broken.** The fault budget allows "one bad machine at a time", and these entries cannot be replaced. No key is affected.

**Cause.** An entry was copied once. `TrailCopies::on_stored` forgets it when a recorder has synced it, so nothing sends it to that recorder's next disk. A node with a new disk fetches its deeds from the recorder, but no entries. Only a site's two machines refill each other.

**Fix** (`crates/site/node/src/recopy/`). The machine that may have lost entries fetches them, on a connection of its own. It asks its node's witnesses, present and former, for that node's entries, and each node that it is a witness of for that node's own. It keeps those that no third machine has, as copies, so an entry is on two disks again and seldom on more.

No start knows that its disk is the last, since a rollback of under 4 s can go unseen. So a file beside the trail says how late it is whole, and every start compares the time since. A new or old disk compares all time. The first run after `finalise` did too, which caused [L3553](L3553.md).

| Option | Why not |
|---|---|
| Enter the trail as spilled, and send it to the recorder again | It shares the session that replies wait for. The recorder adds whatever comes, so each loss would double the trail. A recorder that only relays has no recorder of its own to send copies on to. |
| Each node remembers which recorder has which time | That record goes with the disk that it is about |
| A witness takes every entry of each node that it is a witness of | Three or four trails would share one limit of size, and push each other out |

**Cost.** Nothing on a call's path. Each start makes about two connections for each witness, and compares 5 to 15 s of entries and the time for which it was down. A machine sends at most 2 Mbit/s for this, and the asker rests for as long as each page took. On four nodes over loopback, 38,400 entries came back in 40 s, for each of two disks in turn (one run, on a busy host). At that rate a full trail of 1,000 MB takes about ten hours. Half of those entries were also sent to two third machines, one after the other. The file is rewritten every 10 s, with no sync.

**Limits.** It begins with `finalise`. A second disk that is lost before the copying has ended can still take an entry. One that went 70 s into a copy of 76,800 took 4,216. That is two bad machines at once, which no copy can outrun. So `status` warns from the first entry that a machine finds missing, about 2 s after its start, until it has compared everything. Only `issued` and `delivered` have copies, so a lone node's other entries and its events are on one disk, as before.

**Tests.** `crates/keybraid/tests/processes/audit/lost_disks.rs`. They replace the script, which holds on this build.
