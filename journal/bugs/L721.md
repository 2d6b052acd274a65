# L721: one lost disk erases the record of who got a key between two nodes, until its slave collects it

**Found by** a model testing storage.

**What happens.** Alice at `west` gets a key for Bob at `east`. Five seconds later `west` loses its disk. The key survives, and Alice holds it. But `audit query --id` finds only a `resent` entry, with no pair, and `--master alice` finds nothing.
If Bob never collects it, no trail ever says who got it. Even if he does, Alice's certificate and the time of issue are gone for good. A thief with a master's certificate makes just such keys.
The query does warn of the gap.

**Trigger.** One empty or old disk, at a master's node with no standby. Within the fault budget.

**Promise broken.** `docs/storage.md#the-audit-trail`: "Who got this key, and which relays carried it? Both of a key's nodes record that, so the answer outlives one lost disk, unless one machine served both ends alone" (TRL2).

**Cause.** The slave's node writes an entry only when it hands the key over (`core/src/stock/ledger/finishing.rs:35`). It is told the owner of a waiting key after 2 s, and stores it, but enters nothing (`ledger/owners.rs:48-62`).
The master's node gets the deed back from its recorder, and sets `is_untrailed` (`ledger/deeds.rs:316`), but writes `issued` again only if a retry comes (`ledger/retries.rs:237-239`).

**The same elsewhere.** Keys within one node (stated as an exception), and a recovery node, which enters a lost site's key only for a retry (`stock/salvage.rs:59`).

**Runs.** 2 of 2, and once more by hand. The control held.

**Fix.** Under protocol 5, a node sends its `issued` and `delivered` entries to its recorder, in the messages that replies already wait for (`core/src/trail_copies.rs`).
The recorder stores them in its own trail as `issued-copy` and `delivered-copy`, and a query shows a copy only if it finds no original. Entries that a recorder may not have stored go to the next.
A copy is dated by the recorder's clock, less its age. With the sender's date, one wrong clock would have upset another node's retention.

**Not taken.** An entry at the destination in `on_owner` would come 2 s late, lack the certificate, and do nothing for deliveries or for keys within a node ([L785](L785.md)).

**Tests.** `a_recorder_has_who_got_a_key_however_soon_its_node_loses_its_disk`, `entries_that_a_recorder_lost_or_missed_are_copied_again`, and the script.

**Cost.** The trails of a network without standbys fill twice as fast, and a hub's recorder fills as fast as the hub. A lying node can use up another's retention. A copy can name a key whose commit failed, so `verify` leaves copies out.
A query of all nodes holds each match in memory. Nothing is copied before `finalise`. A node that serves with no quorum kept only its latest 100,000 entries for its next recorder ([L1260](L1260.md)).

**On slow lines.** With Tidewater on lines of 10 Mbit/s, the start's last refusal came at 2.0 to 2.3 s in four seeds, against 2.0 to 2.2 s without copies. Seed 41 also had one refusal at 3.49 s, which failed `tidewater_on_slow_lines_refuses_nobody_once_it_has_started`.
Pacing the backlog was a wrong guess at its cause, and left that seed as it was. The trace shows a stock whose first `Bind` had not arrived. Its destination answered no probe until it had sent a `Hello`, 120 ms into the call.
Other changes have since shifted that seed, and it passes. The cause was not found.

**That refusal** breaks no promise about the trail, and nothing shows that the copies caused it. No seed shows it now, so no test can expect it.
