# L33: one empty disk lost a key between two applications of one node

**Known issue.** A key between two applications of one node is rebuilt wrongly after a lost disk if a neighbour has altered its share. One from before the upgrade has no shares.

**Found by** a model testing stale processes and old disks.

**How it showed.** A master took a key for a slave at its own node, which had no standby. The node came back with an empty disk, and the slave got 400.

**Cause.** Any other key is on the disks of two nodes. This one never crossed a link, so it had one copy.

**Fix.** At a machine with no follower, such a key is the XOR of two **shares**. Each is an ordinary bound key of the same grade, from the stock with one neighbour, its **keeper**.
Before the reply, each keeper stores a memo that names the key which its share is part of. So supply, priorities, sessions and restoring are the stocks' own, and what is new is choosing keepers and joining shares.

| The node has | Then |
|---|---|
| A standby in step | Nothing changes: the key is on both machines |
| Two neighbours that can keep a share | Neither has the key. Each may see some of the other share, as a relay of a plain key does, or none if it is shielded. |
| One | Its share is the key, which is marked as single-path. A pair that refuses those, or is shielded, gets `shortage`, as it would for any other node. |
| Links, but none that can carry a share | `shortage` |
| No link | It serves with one copy, since no other disk can be reached under pad |

A key that an earlier run may have issued is called unknown only once every neighbour has answered, and [every former one](L68.md).

**Options that lost.**

- A key sealed under a long-lived secret and sent over TLS needs no link key. But whoever records traffic and later breaks it would have the key.
- One keeper for every key is half the cost, and would show each key to a neighbour.
- Giving the shares the key's own ID needs no memo. But a slave that moves to a keeper would find the share there, and could be sent it for the key.
- Shares on the direct link alone would show a keeper nothing. They need a kind of stock of their own, and could not be restored while that link is down.

**Limits,** which the [threat model](../../docs/threat-model.md) has too.

- The key is lost if a keeper loses its disk along with the node. That is two disks, as for any key. Surviving it would take a third share, and half as much link key again.
- **Open.** A keeper can spoil a key that has to be rebuilt, even a shielded one, and the slave then gets other bytes than its master. No fix can bring the key back, since the other share says nothing of it.
  A check value could turn that into a lost key. It would be computed from key, so it would have to travel under pad as part of each share, and no share could then be a key that was bound ahead. This was not tried.
- **Open.** Keys from before the upgrade have no shares, for the one lifetime that they last. No key can be given shares once it exists ([L66](L66.md)).

**Cost.** Twice the key's length in link key, and more for second lanes, so these pairs are now bounded by supply. Two round trips and a sync at the keepers in each call. They are refused when the node is cut off from all key.

**Tests.** `scripted/keepers.rs`, and `a_lost_disk_loses_no_key_within_its_node_and_no_masters_token` on processes. The checker excuses such a key only if a keeper, seen on the wire, lost its disk too.
It also checks each key's marks against its shares' paths.
`a_keeper_that_alters_its_share_…` in `scripted/keepers.rs`, and `a_key_within_one_node_from_before_the_upgrade_…` in `processes/upgrade.rs`, are expected to fail.
