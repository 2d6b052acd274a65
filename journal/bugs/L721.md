# L721: one lost disk erases the record of who got a key between two nodes, until its slave collects it

**Known issue.** One lost disk erases the record of who got a key between two nodes, until its slave collects it.

**Found by** a model testing storage.

**What happens.** Alice at `west` gets a key for Bob at `east`. Five seconds later `west` loses its disk. The key survives, and Alice holds it. But `audit query --id` finds only a `resent` entry, with no pair, and `--master alice` finds nothing.
If Bob never collects it, no trail ever says who got it. Even if he does, Alice's certificate and the time of issue are gone for good. A thief with a master's certificate makes just such keys.
The query does warn of the gap.

**Trigger.** One empty or old disk, at a master's node with no standby. Within the fault budget.

**Promise broken.** `docs/storage.md#the-audit-trail`: "Who got this key, and which relays carried it? Both of a key's nodes record that, so the answer outlives one lost disk, unless one machine served both ends alone" (TRL2).

**Cause.** The slave's node writes an entry only when it hands the key over (`core/src/stock/ledger/finishing.rs:35`). It is told the owner of a waiting key after 2 s, and stores it, but enters nothing (`ledger/owners.rs:48-62`).
The master's node gets the deed back from its recorder, and sets `is_untrailed` (`ledger/deeds.rs:316`), but writes `issued` again only if a retry comes (`ledger/retries.rs:237-239`).

**The same elsewhere.** Keys within one node (stated as an exception), and a recovery node, which enters a lost site's key only for a retry (`stock/salvage.rs:59`).

**Fix to try.** Enter the key at the destination in `on_owner`, and at the source as soon as a deed brings back a key that its disk lacked. Put the time and the certificate in the deed. Or send the entries to the recorder with the facts, which mends keys within a node too.

**Runs.** 2 of 2, and once more by hand. The control held.

**Unfinished.** [A patch](../unfinished/L721-recorder-copies.patch) is meant to close this and [L785](L785.md). Under protocol 5, a node sends its `issued` and `delivered` entries to its recorder in the messages that replies already wait for.
The recorder stores them in its own trail, as `issued-copy` and `delivered-copy`, and a query shows a copy only if it finds no original. Entries that a recorder may not have stored go to the next.

It compiles, and the six tests in `scripted/trail.rs` pass, two of them new. Nothing else was run with it: not the scripts, the fault search, the scenarios, the golden bytes or any real process. The manual is not rewritten.
Still to weigh: copies shorten a recorder's retention, a lying node can fill its trail, a copy can name a key whose commit failed, and a node with no witness has no recorder.
