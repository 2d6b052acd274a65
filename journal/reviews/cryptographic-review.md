# Cryptographic review

This is a model's review, not a cryptographer's. The model had written none of the code. It read the core, the TLS settings,
the ETSI server and device client, the daemon's key, peer and engine code, and the store
apart from its audit trail. It looked for ways to use pad, a nonce or an ID twice, lose an acknowledged key, skip a check, drain a pool,
crash a node or pose as someone else.

It found no way for crashes, rollbacks or lost messages to reuse key within the stated limits. Seven of the eight bugs
needed a node that lies or broken TLS, and the fault search has no lying nodes.

## Bugs, all fixed

Each has a test that failed before its fix. The first is in `crates/keybraid/tests/processes/applications.rs`, the last in
`crates/lab/sim/tests/scripted/crashes.rs`, and the others in `hostile.rs` beside it.

| | Finding | The test showed | Fix |
|---|---|---|---|
| 1 | **Any node could pose as any master.** `dec_keys` checked the tag, which the issuing node makes, but not that this was the master's node. | 200 for a key from another node | The ID's node must be the master's |
| 2 | **One relay could choose a shielded key.** The check value has no secret, so a relay could send a block of its own under the real one's name. | Master and slave got different keys | A receipt inside the block, an 8-byte check value, and no second block of one name |
| 3 | **A third node could erase acknowledged keys,** by listing their IDs in its own ledger. The ledger is shared by all stocks. | The slave could not collect | A peer may enter only unused IDs of its own stock |
| 4 | **A destination could crash the source** in the same way, with keys bound for another. | A panic | The same |
| 5 | **IDs could go back after an ordinary restart.** One absurd ceiling from a witness sent serials to their cap, and the node's own stored ceiling was cut to that cap too. | A lower ID | The node's own ceiling is not capped |
| 6 | **A replayed `Hello` drained links.** An idle stock took it as a lost disk, and shipped a new secret. | 3,842 bytes of pad in a minute, for one stock | The source probes for 250 ms first. Now 0 bytes. |
| 7 | **An `Offer` could be replayed as a `Seed`,** so that pad became an HMAC secret. With a device that serves keys twice, that could be pad already used. | The follower installed it | The digest covers which of the two it is |
| 8 | **An acknowledged key could expire early.** If a long partition held up `Bound`, the source issued keys that the destination was about to drop. | After an 800 s partition, a key was gone within its 300 s | Age is checked as a key is issued |

For the second, three fixes were weighed:

| Option | Why not, or why |
|---|---|
| A MAC of the block in `Arrived` | It is computed from key and would travel outside the pad |
| A check value keyed with the stock's secret | The first shipment brings that secret, so it needs a second rule and a further round trip |
| Random bytes in the block, sent back in `Arrived` | Chosen. They say nothing about the key, and cost a shielded shipment 8 to 15 bytes more on each lane. |

Removing either the receipt or the rule against a second block makes one of the two tests fail.

## Findings left as limits

These come from reading, and have no test. [The threat model](../../docs/threat-model.md) states each.

| Finding | Why it stays |
|---|---|
| A relay can replace a plain key | It is trusted with that key anyway. A receipt would not help, since the first lane's relays would see it. |
| Any node can plant a stock's secret, and use it if it has also broken TLS | Two nodes with no key in common can only start from their certificates |
| Witness messages have no HMAC, and one false stamp can lock a node's reserves for good | A node and its witness need not share key, and after a lost disk share none |
| After an absurd ceiling and then a lost disk, serials restart at the cap | Some cap must protect the 62 bits |
| Serials are leased on answers from half of the witnesses, counting any that have lost their notes. Of two, one is not a quorum. | Otherwise one dead node would stop its neighbours in a network of three. The destination and the clock are further guards. |
| Guesses at the 43-bit tag are not throttled | One succeeds in about 5.6 years at 50,000 a second |
| A node with a certificate can make a peer queue 2 GiB, and a packet is decoded before its tag is checked | It has cheaper ways to deny service |
| Two live copies of a node can take its sessions from each other | Runs are random, not ordered. Grants still need the follower's erasure. |
| A certificate's expiry does not close its connections | Revocation does |

## Checked and found sound

| Subject | What was checked |
|---|---|
| Pad | A byte has one owner, and is wiped when taken. A resent frame is the same bytes. A new session empties both pools. |
| Grants | The stamp is in the erasure's commit or a later one. Every set that can vouch for a disk overlaps every set that can note a write, for 1 to 5 witnesses. |
| Paths | A shielded pair of paths shares no relay, also when the first path has to be undone |
| Sessions | The tag covers channel, direction, runs and position. It is half of the HMAC's output, and is compared in constant time. The mask over a tag key starts from a byte that no packet does. |
| ID tags | The master's name is length-prefixed. A batch fails whole, so it is one guess, not 128. |
| Randomness | End-to-end key, runs, challenges and block names come from the operating system |
| AES-GCM at rest | The nonce is fixed, but each text has its own key from a 192-bit salt, so a rollback repeats nothing |
| TLS | Both ends need certificates. Sessions are not resumed. A certificate with two names or roles is refused. Only nodes get onto the peer port, under their own names. |
| ETSI GS QKD 014 | The fixed 400 messages, 401 for another slave's key, 400 for a repeat, and no key spent by `HEAD`. This was against a summary of V1.1.1, not the standard's text. |
| SQLite 3.55.0, in its source | `TRUNCATE` wins over exclusive locking, and is synced under `synchronous = FULL`. `secure_delete` zeroes freed cells, and the gap in a rebuilt page. |
| Files | The journal is wiped only after the fold is durable. New names are synced with their folder. A failed sync is never retried. |

The store assumes that a torn write harms no bytes outside its range. That is true of most disks but promised by none, and
[storage.md](../../docs/storage.md#failures) says so. If it fails, the node sees damage or an old disk.

## Second review

Another model, which had also written none of the code, read every later change to the core, the daemon, TLS, ETSI and the
store: from `058f69b` to `78963a3`, "Probe a client connection that has gone quiet". It found no way to use pad, a key or an
ID twice, lose an acknowledged key, skip a revocation or leak key.

It found two bugs, both in the shipment that does not reserve. Each has a test in `hostile.rs` that failed before its fix.

| Finding | The test showed | Fix |
|---|---|---|
| **A relay could have it launched twice,** by sending `Reserved`. The second launch put another HMAC secret under the first one's name. | 80 frames over 40 links | A launched shipment ignores `Reserved` |
| **It crossed a link that a bad tag had closed,** since only `Reserve` checked for that | A frame on that link | A frame with no reservation needs a usable link |

Relays still do not hold that shipment to their floors, since a frame carries no claim. It is at most 256 bytes.

## Third review

A third model, which had written none of the code either, read from `78963a3` to `735f352`. It read nearly all of the core afresh,
since that had been restructured, and the changes to the daemon, TLS and the store. It found no way to use pad, a mask or an ID twice.

It found four bugs. The first two need a node that lies, and are older than these changes. Each has a test in `hostile.rs` or
`witnesses.rs` that failed before its fix.

| Finding | The test showed | Fix |
|---|---|---|
| **A relay could choose part of the master's shielded key,** by sending the source a shorter block under the name of one on its way out. It needs the destination's run, which it sees when it relays restored keys. | Master and slave got different keys | A node takes no block with the name of one that it is shipping |
| **A destination could crash the source,** by discarding key that the source had yet to bind | A panic | Key that has gone is skipped |
| **A stock could bind below its own highest key.** Grades share a destination's loan, and a stock's floor was dropped if no loan had come yet. A key bound there counts as finished if one end is rolled back, so it would not be restored. | A bind in an earlier lease | The floor is kept for the first loan |
| **A slave that moved to a node with lower spares burnt key.** Every key bound for it was below the pair's last ID, and was discarded. | 4,013 bytes of pad for one refused request | It is refused at once, as `catching_up` |

These are left as limits, and the threat model states each. Only the first was reproduced.

| Finding | Why it stays |
|---|---|
| A slave that moves can get a lower ID from its new node's loan | Nobody in reach can be sure of the pair's last ID. Ending loans at each change of the directory would stop every other pair. |
| An old disk answers a retry of `dec_keys` before the ledgers are compared | It is the same reply to the same slave, and is marked |
| After a crash, a stored reply can outlive the 5 s in which key is erased | The slave could not retry while the node was down |
| A node in a session can fill its peer's memory | It has cheaper ways to deny service |

### Fault tests that had changed

| Change | Verdict |
|---|---|
| The search's quota check | Stricter on every `quota` refusal. A pair whose quota is full by the search's own count, an upper bound, may now recover 30 s after its keys expire, not 30 s after the last fault. |
| The search's excuse for an unread reply | Stricter: a crash that keeps the disk no longer excuses it |
| The audit's `dropped-call` | It also excused, for good, a connection to the new process that was dialled while a group of nodes was still starting. It must now have been dialled before the kill. |
| The audit's stalls | Stricter, except that a stall of a node's machine or of the disk now counts, and a node could cause one. Lost beacons could also pass for a pause, and no longer do. |
| The audit's `shortage` refusals | Stricter for `stopped`. A prompt refusal within 5 s of a proven shortage is no longer a miss, whatever the pair's priority. One dead link simulator counts as all of them. |
| The audit's `issued-for-absent-node` | New. It skipped any key that came on a second try, and now checks those too. |

A fourth model read the one later change to the core, `67ac28d`. It found that replayed `Hello`s can now hold up the restoring of lost
keys, as dropping packets already could. The threat model states that.
