# Hybrid keys

## The problem

A relay had its lane in the clear: 31 bytes of a key's 32, or all of them ([K26](../bugs/K26.md)). It could alter them ([W90](../bugs/W90.md)). A sole keeper had all of a key within one node ([K27](../bugs/K27.md)).
Only shielding hid a key, at twice the link key.

## Shipments

| Option | For | Against |
|---|---|---|
| Hash the relayed bytes with an agreed secret, as ETSI TS 103 744 does | It is a standard | Secrecy would rest on the hash. It cannot hide a key that is sent again, whose bytes are fixed. |
| Run ML-KEM in the core, with keys in the directory | It does not lean on TLS | A second key exchange to get right, beside the one that every connection has |
| A secret for each run of a stock, sent under TLS | One message a run | It must be acknowledged, renewed, and kept until its last shipment lands |
| **A secret for each shipment, in a waybill** | Nothing to renew. The manifest and the true paths come with it. | One more message for each shipment |

Only the last was built. The others were rejected by argument.

A first shipment has no session, so a waybill has no HMAC, and whoever had broken TLS could have spoilt shipments and raised false alarms with a wrong one.
So the block's name is derived from the waybill. The lanes carry that name under each link's HMAC, and a wrong waybill is only one for a block that never comes.

The check value is a truncated HMAC. AES-GCM would be one call, but a GCM tag of 4 bytes is forged far more often than once in 2³².
It is 4 bytes at any size. The old one grew to 8, which bought nothing against a relay that can pick the smallest shipment.

## Old stock

Reserves from release 0.2.0 were shipped in the clear. Marking each lot and mixing only the old ones would leave a branch that runs once in a network's life.
So every bind mixes its keys, for 32 bytes in a message that is sent anyway. A copy of a disk then no longer gives away the keys that are later cut from its stock, unless TLS is broken too.

Keys that were bound before the upgrade need nothing. A restart counts them all as issued, and a handover cannot cross a change of protocol, so none is renumbered.

## Keys within one node

Holders have since given way to [wrapped keys](wrapped-keys.md).

| Where the mask is | Against |
|---|---|
| A third share | Half as much link key again, and a third node in every call |
| Derived from the storage key | `replace` makes a new storage key, and a standby has its own, so acknowledged keys would be lost |
| Always in a file of the bundle | It cannot be renewed, so keepers' records and a later theft give away every finished key |
| **At a near node, with that file only where there is none** | One more disk that the key's second copy rests on |

That last cost is real, and no design avoids both. If a key survives the loss of every disk but its keepers', then they and the node's files determine it for good.
The search found it at once: in seed 1099511627831 a node and its holder lose their disks at one instant, and keys go that release 0.2.0 would have kept. That is two bad machines, and the checker now counts a holder as a keeper.

A mask from an earlier run is kept for a key's whole lifetime, and not only while a share names it. A disk that is too recent for the witnesses to notice has the mask and lacks the shares.
The first version also waited until the disk was known not to be old. That never comes in a run that began with an empty one, so its holder kept the mask for ever.

## The cost

The estimate was 0.3% of the bound. That was wrong, since shipments are smallest when key is scarcest. Where links are thin, the target of 0.5% is missed ([P53](../bugs/P53.md)).

| `simulate saturation --load 1.276 --seed 1` | Link key spent on tags | Refused, of 6.89 million | Share of the bound |
|---|---|---|---|
| Release 0.2.0's core | 0.68% | 0 | 98.0% |
| 4 bytes on lots of at least 160 | 2.01% | 94,168 | 96.1% |
| 4 bytes on lots of up to 512, as below | 0.97% | 24,412 | 97.5% |

So a plain lot is now sized as a shielded one is: its check values over 200 s should cost as much as lies idle in it, up to 512 bytes. These were tried on a mesh with a margin of 3.4%, for 120 s, where release 0.2.0 refuses nothing:

| Least worthwhile lot | Tags | Refused, of 144,000 |
|---|---|---|
| 160 bytes | 1.54% | 930 |
| Up to 256, or 340 | 1.13%, 0.97% | 580, 371 |
| Over 100 s up to 400, or over 50 s up to 512 | 0.95%, 1.00% | 339, 339 |
| Growing with the stock's age, at three rates | 1.26%, 1.15%, 1.08% | 588, 501, 429 |
| **Up to 512** | 0.78% | 332 |

Larger lots also hoard. With the last, a bursty grid refuses 183 of 36,000, where its test allows 179. It passed with each of the others.
Tidewater with one burst in hand refuses 15,481 of 216,000, against 12,108 with lots of 160, and a limit of 10,800.
In a local shortage the worst-off pair of sites gets 77% of a fair share, where its test asks for 80%.

In one `perf` profile of `drill steady --head-start 10 --duration 15`, on a test build of `9b8a5f30`, all hashing, key derivation, packing and AES outside TLS's records took 1.7% of the samples.
That includes the handshakes' and the trail's hashes, but not allocation, and the limit is 3%. No build without the mixing was timed.

The simulator, whose checker also unmixes every key, took 14% and 20% longer on two seeds with lots of 160, on a machine whose load had risen meanwhile.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/protocol.md#mixing) leaves out.

Besides key, a block has these parts, all under pad:

| Part | Plain | Shielded |
|---|---|---|
| Check value: HMAC-SHA-256 of the manifest and the rest, once that is mixed | 4 bytes, or 8 with a secret | 8 bytes |
| Receipt: random bytes that `Arrived` repeats, so that no relay can pass off a block of its own | None | 8 bytes |
| A new HMAC secret, now and then | 16 bytes | 16 bytes |

- The name covers the whole waybill, so one that has been altered matches no lane. `east` takes the manifest and paths only from there.
- A lane whose waybill is 5 ms late has `east` ask for it. That clears its path of suspicion.
- A block that fails its check is dropped, and raises `bad-path` for each link of its two paths.
- Each `Bind` has a mixer too, whose stream for each ID goes over that key. So stock that has lain on a disk, even from before mixing, makes hybrid keys.

These mixers are never stored, and are wiped once the shipment has arrived or the bind is acknowledged. A waybill that comes again after that stays in memory for 30 s.

## Finer rules

[The manual](../../docs/protocol.md) of release 0.5.0 leaves these out.

A session's secret is replaced about every 10 minutes. Each end stores three, so a crash during a change leaves one in common.

New pad is the leader's, and `Give` hands some over.
