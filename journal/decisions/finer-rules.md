# Finer rules of release 0.6.0

The manual gives what a user acts on. These are the thresholds and the rarer cases behind it.

## Finishing a key

A pause counts for at most 10 s of that minute. A crash can add 9 s, and the pause in which it comes may not count. If Bob moves, the minute carries on, unless his old node is silent, his new one restarts, or he asks for so old a key of that pair. A node that crashes can forget a reading from its last 0.6 s. If Bob's node crashes or is cut off, Alice's keeps the keys of its last 1.4 s until it is back, or they expire.

## Quotas

| What | Limit | Past it |
|---|---|---|
| A pair that gets `quota` | One call is served every 10 s. Once any of those keys is collected, earlier ones no longer stop the pair. | Calls are served more seldom, to keep a pair to four quotas and a master to twenty. Here a quota is at least 1,024. |
| A pair's keys that refused calls took for their tokens. They wait for a retry, and count towards no quota. | `quota_keys`, and at least 256 | `overloaded` for new tokens, for 1 s after each further such call, or 10 s past twice that. Past ten quotas for a master, such pairs share one call every 10 s. |

## Tokens after a move

After `--stopped`, the [recorders](../../docs/recorders.md) of `west` stand in for it. If one is off too, start it or [give it up](../../docs/operations.md#witnesses-that-will-not-come-back). If one is given up, or has restarted since `west` stopped, `status` reports `tokens-in-doubt`, unless the new home had already fetched them all. So it does if the witnesses that are down or emptied, with one that has restarted, could have named another. New tokens, and any retry if `west` had a standby, then get `catching_up` until `west` is back or retired, or for its longest `key_lifetime_s`, and at least an hour.

## Retiring a silent node

`retire-node` of a node that does not answer gives up its disk. So the others say what they store for it, and it is refused if they show keys that need that disk, or if one that could know is silent.
It is also refused if nobody else would know of keys between its applications, as when it had a standby and was not recovered, or its recorder has restarted since. Start or `replace` the node first.
A node that has lost a disk cannot know which keys it lacks. So it is refused for the longest `key_lifetime_s` that either has had, and at least an hour, after such a loss at a keeper or at any node that has had applications, or if that one's trail is shorter.
Until the silent node has answered a command with the upgrade from 0.4.0 finalised, its lifetime is unknown, and any such loss or shortened trail refuses it.

## A change that lost a race

| Lost change | What `pull` does |
|---|---|
| A revocation, a CRL, a retirement, `replace` or `remove-standby` | Keeps it. You may need to `move` an application off a retired node, or to `replace` again for the bundle. |
| `drop-old-cas`, or a role taken from a CA | Keeps it, unless the winning side, a machine or your own certificate depends on that CA. |
| `add-ca` or `trust-ca`, if a machine may have a certificate from that CA | Trusts it for nodes alone. Then `renew` that machine, and `drop-old-cas`. |
| `enrol` or `move`, if a node may have had it in force | Keeps it. If both sides moved one application, it ends where the winner put it. |
| A change of `recovery` | Drops it, but keys and IDs from that node still count. |
| `finalise`, or a key that was [approved](../../docs/approvals.md) | Keeps it. |
| `add-standby` or `add-node` | Revokes the machine. Two nodes added under one number are both retired. A silent one that may have keys is [held back](../../docs/operations.md#how-a-machine-leaves), so add `--force` if it never ran. |

## Giving up on a partner

Heartbeats come every 20 ms, and each machine gives up on a partner that is about 50 ms overdue. One that is only behind with its work gets 100 ms more. If both are short of CPU it gets up to 5 s, since a change of role would add to the load.
After a message that came 40 to 75 ms late, the partner gets 25 ms more for the next 30 s, unless such delays come so often that the line must be losing packets.
The active machine also hands over if its commits take 100 ms longer than its standby's, or over 95 ms for half a second.
If the standby's answers keep taking over 60 ms, both machines ask the witnesses. One that they are slower to answer gives way, and stays out until it has been quick for 2 s. So keep a site's machines closer than that.

## Copying the trail again

A node or a recorder with an old or empty disk also fetches each `issued` and `delivered` that would be left on one disk, at up to 2 Mbit/s. So do the remaining machines when a node is retired or a standby removed. Those entries then outlive disks that are lost one at a time. `status` warns while a machine is fetching them, and its log says `the audit trail has been compared` once it has them all. A full trail fetches none older than its oldest, and a disk that was lost before `finalise` is not made up for. A node with no standby has its other entries on one disk, and one that is retired with its standby leaves no copies, so [export](../../docs/storage.md#export) them.

## Retention

However many copies come, its latest own entries keep about a fifth of the room. To keep those, or entries that are later than fetched ones, it stores them again, with starts, stops and gaps as `stored-again` in an export.

## A recorder beside a standby

Its replies wait up to 60 ms for that, and its takeovers not at all. It replaces one that has stopped or restarted at once, and a silent one after 1.5 s.
If that recorder is within 10 ms, a token's deed follows its commit to the standby, which passes it on and the answer back. That saves each such call a round trip. While the standby cannot reach the recorder, the active machine sends deeds itself.

## A gateway's register

A keeper counts with both of its machines, or with one that serves alone. It catches up after each start, from half the keepers. So if one of three is down, restarting another stops every peer's keys until the first is back, replaced or retired. Four keepers bear that, but after a blackout they wait for their gateway.
A new register is first copied from all of its gateway's neighbours, past and present, and from the other gateways. So is one whose keepers have changed while its gateway was down. `retire-node` and `apply` refuse to retire any of those until then, or most of a register's keepers at once, or the last while it remembers an ID.

## Deposits

For a second, so does an `enc_keys` within the node that has an unknown `Idempotency-Key`. If its recorder has restarted too, that wait lasts until each neighbour has answered or is retired, or for its longest `key_lifetime_s`, and at least an hour. One that was already down does not count.

## A full link

A full link draws only to see that the device works, which pushes as much old key out of the reserve. That takes at most a hundredth of its rate, or a fifth (up to 4 kbit/s) if the device is full or its count [leaves a doubt](../../journal/decisions/full-links.md#finer-rules-after-040).

## Earmarks

A source with a standby [**earmarks**](../../crates/site/core/src/earmarks.rs) all but the next tenth of a second of its bound keys, and takes none of those until a commit has told the standby so.
A standby that takes over gives them new IDs, so its first key takes six round trips and no link key. A burst that reaches them waits for one more commit, and more then stay free for a minute.

## An heir

| Meanwhile | Waits for |
|---|---|
| A reply, or a new session with a peer | The recorder, or the heir once that is back. A site that has neither, and no quorum, serves nobody. |
| New keys, link key, grants and bases | The heir. Calls are served from the keys that are ready. |
| The heir's takeover | The recorder's named run. That hands over the deeds once it has not heard the active machine for 60 ms, and confirms nothing more. |

## Past capacity

- A backlog that drains by itself is served, but no bulk call after waiting 90 ms, and no normal one after 150 ms.
- While calls keep coming and a newcomer would wait 110 ms, bulk and normal calls are refused. So a burst loses only its excess.
- Once the queue has stayed over 75 ms for 0.3 s, the machine admits only as many as keep it near 25 ms. Bulk pairs go first, then large calls. That begins at 60 ms, or 20 with a standby, when a steady load has been up by a third for 0.2 s, or within 2 s of a lasting overload.
- Critical callers' requests are read first, and refused only once they have waited 155 ms themselves, or the slave's node has twice that queue.
- A refusal costs a fifth of a rekey. So in an overload it carries `Keybraid-Pause-Ms`: make no call for new keys for that pair for a half to one and a half times that long, as our clients do. Critical pairs and those with a guarantee never get it.
- If a connection repeats its call at once instead, its refusals are held until up to 160 ms after each call. For 5 to 15 s, or until it pauses, it is then served only from what others leave.
- While the active machine has a queue, a standby takes a call for new keys that is a connection's first request, after a second or more, for a second try. It passes on 80 of those a second, and refuses the rest.
- Callers take turns by the work that they ask for, however many connections each has. So a flood waits behind other callers' small calls.
- While the line to a site's [recorder](../../docs/recorders.md) is full, `dec_keys` for eight keys or more waits for up to 100 ms, lower classes behind higher.
- Bulk and normal calls for 8 KiB or more may each have 2 MiB unanswered at a machine, and one master half of that. Each slave's node has room for one more, and only that is used for 5 s after a critical or guaranteed call has taken 20 ms. The rest wait for up to 90 ms.
- A TLS handshake costs as much as ten calls, so keep your connections. A rush of them is slowed down for the sake of those who are connected. Where many masters dial for each call and wait for their handshakes, a machine that is short of cores refuses those calls first.

## Second tries

These follow [the manual's first four steps](../../docs/standbys.md#applications).

5. Do not double a busy site's load. For 2 s after a slow answer, allow a silence four times as long as that answer took, up to 500 ms. After `overloaded`, allow 500 ms. Beyond two needless second tries, make one for each ten calls, and otherwise allow at least 200 ms.
6. While you allow more than 50 ms, ask the other machine at 50 and 100 ms with `/if-partner-silent` before the path. It serves that only in place of a silent partner, and a standby holds it for up to 100 ms to see whether it takes over. Ignore any answer but 200 and 503.
7. Put an `overloaded` request to the other machine at most once in 10 s. A refusal with `Keybraid-Pause-Ms` is final, and for 2 s after it, make only the later try of step 6.
