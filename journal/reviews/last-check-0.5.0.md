# The last check of 0.5.0: promises and upgrades

A model that wrote none of the code made this check, on a release build of `bfc49af7`. Only `514f4034`, one line for a call that names no key, came after that.

**No key was mismatched or used twice, no ID fell or went to two pairs, and only [C17](../bugs/C17.md) lost a key.** The judge reported [some other things](#what-the-judge-reported). Two of its excuses hid [bugs of the audit trail](#traced-afterwards).
Up to nine networks shared eight cores, so **nothing here judges the 200 ms**.

## Method

An outside recorder and judge, which share no code with Keybraid, ran 30 uneven pairs on 5 to 16 machines, each a process. A run had about 100 s of faults, in overlapping rounds with one bad machine each.
Clients sent tokens, retried, hung up, pipelined, collected late, and used SKIP. The list of promises was that for 0.3.0, with the changelog's changes since.

| Runs | Aimed at |
|---|---|
| 3 | Everything at once: gateways, recovery sites, approvals, tokens and slow syncs, with standbys in two |
| 1 | Approvals, with machines' keys in SoftHSM2 |
| 6 | From 0.4.0, back, up again and `finalise`: four with a gateway, and two among other faults |
| 2 each | Links with passes 10 to 25 s apart; revocations ahead of a stopped edition; machines starved of CPU in a rush; overlapping calls with tokens; hundreds of calls for one stock; revocations as a cut heals |
| 3 | A stop while the standby is held up; slaves that move to their master's node; far keepers |
| 8 | Lost sites, power cuts, second copies, large batches and mixes |

Those 33 runs had 1,224 faults and restarts, among them 50 old or empty disks and 36 silenced sites. They had 47 revocations, and 847,564 tries.

| Promise | Checked |
|---|---|
| Both ends get the same bytes | 257,448 keys |
| No bytes or ID come twice, and a pair's IDs rise | 222,783 keys, and 170,152 replies |
| A key outlives a kill, a lost disk or a second copy | 59,705 keys |
| A retry under a token is exact | 63,811 at masters, and 18,960 at slaves |
| A repeat is marked, and the marks of paths are true | 38,024 repeats, and 242,823 keys' paths |
| No outsider gets a key | 15,797 calls |
| A revocation holds, and ends earlier keys | 1,807 and 6,941 calls. Also 223 while it was ahead of an edition, and 108 as a cut healed. |
| The trail has each key | 492,073 entries, of which recorders kept 30,215 through a lost disk |
| Ended keys leave the files, and waiting ones are there | 101,075 searches, in 132 decrypted copies |
| Each refusal is explained, no process ends by itself, and service returns | Every try, 1,108 starts and 726 pairs |

In four more runs a mock peer sent a gateway 29,071 IDs, through 118 faults. It repeated 3,001 for another pair and 3,882 with other bytes, sent back 1,117 of our own, and voided keys singly and all at once.
No ID went to two pairs or had two values, no `relayed` key was lost unless voided, and none that was `voided` was given out.

**The judges can fail.** They caught 33 of 33 and 6 of 6 defects that were planted in records. The first had missed a reply that came late and out of order, and was mended before it judged these runs.

## Upgrades

| What | Result |
|---|---|
| The six recorded runs, with 264 restarts, about a third of them kills | Nothing was lost, of 33,411 keys. On lighter cores, with standbys, 94% of first tries were served. The rest were refused, most across the gateway or by a cap. |
| [`there_and_back.py`](../measurements/there_and_back.py) | 223 keys were right across each of its six steps |
| The tests of each older release's data, in the debug build | 28 of 28 pass |

## What the judge reported

| Count | What | Judgement |
|---|---|---|
| 714 | A slave dropped a reply, and lost its key | C17, which the clients provoke |
| 60 | A slave abroad got a key after its master's revocation | Each was a marked repeat, of a key that it had been sent before. A void spares those. |
| 2 keys | One got 401, and both were then withheld to the end | The recorder's fault. It left a move under approvals at its first proposal. In a staging, such keys came once the second was approved. That run is counted above, and another was added with the recorder mended. |
| 5 pairs, 1 call | Pairs across a gateway were refused to the end, and a call had no answer in 5 s | Both in upgrades on starved cores, where other pairs were refused too. They fit [P2201](../bugs/P2201.md) and [S11](../bugs/S11.md). Two further upgrades on lighter cores showed neither. |
| 1 | Two overlapping replies came 133 ms out of order | In a run that starved its machines. Neither ID fell. |
| 1 | A key was not in a copy of its node's files | The copy began 36 ms after the reply, and was not atomic. The key was collected. |
| 1 | A peer's key that was read under a token came again under another, marked | A [stated limit](#a-peers-key-under-two-tokens). The peer had sent it to both machines at once. |
| 1 | `one-copy` lasted 75 s, until the run ended | A [stated limit](#a-lasting-one-copy). A bare key's slave had moved. None was lost. |

## Excuses, and their bounds

Several were narrowed for this check, and some were added after the first runs, on earlier code.

| Count | Excused | Bound |
|---|---|---|
| 118,987 | No answer | The machine was down or paused during the try |
| 15 | The same | The client itself had stalled for half of the try |
| 610 | A closed handshake | Within 2 s of that machine's warning of a rush |
| 98 | `overloaded` for `dec_keys` | The machine was stopping |
| 13,283 | An ID below an earlier reply's | The call was a retry, or was sent before that reply came |
| 2,960 | Overlapping replies of one machine out of order | By under 100 ms, and most by under 2. The 458 across a gateway had no limit. |
| 28 | New keys for a retry | A revocation came between |
| 18,894 | An unmarked repeat | It had the same token |
| 25 | A marked repeat of a read key | A fault within 1.5 s of the reading |
| 1,141 | Only the slave was told of one path | A lost disk, move, recovery or second copy while the key waited |
| 138 | A read key still in the files | A crash within 1.5 s of the reading; a fault then, and a lost disk within 10 s; or a fault in the 15 s before the copy |
| 566 | A waiting key not in one machine's files | A move, cut, lost disk or second copy since its issue. Each was still judged at its collection. |
| 21 | No entry in any trail | The node served while cut off, and then lost its disks ([L782](../bugs/L782.md)) |
| 5,247 | The same | **The widest excuse:** its node and another both lost a disk after the call, however far apart. Two small groups that were traced were L782. The excuse also hides [L2311](#missing-entries). |
| 21 | `expired` for a collected key | **No bound** but a kill, cut or pause in that run. It hides [W2310](#expired-for-a-collected-key). |
| 1 | A key never collected | Its slave hung up, and the run ended |
| 2 | `one-copy` 35 s after a round | It must clear by the end. One did not, as above. |
| 1 | A peer's key outlived a void of all | Its slave had asked for it before, and been refused. It came marked, and was not called `voided`. |

Calls that overlap a revocation, or the enrolment after it, are judged only for that.

## Traced afterwards

Another model traced four things, on the same release build. Only the two runs with the first and last had been kept. So it recorded nine more, with 80 to 90 s of faults each, and **the 5,247 and the 21 were not themselves traced**.

### A peer's key under two tokens

**A stated limit.** `docs/gateways.md` answers a key that is sent again with "`relayed`, with no unmarked second delivery".

The master tried at both of its machines, so the key was exported twice in 60 ms. Both machines of the peer's gateway took it in at once, each under a pad of its own. The trail has two `imported` entries, and a `delivered` for each pad.
A token closes only its pad, so each machine gave the key out once. Both replies had the right bytes and the mark, and went to the same slave.

The upgrade played no part. On a new network of this release, a mock peer sent 30 keys to both machines at once. One came under two tokens, marked both times, and none came unmarked twice.
The table in `docs/api.md`, "only a call with that value gets the key", does not name this exception.

### Missing entries

**A product bug, L2311, and a loss of audit entries.** An entry is copied to a recorder once, and neither disk is refilled from the other. So it is gone once both have been lost, in either order and however far apart. Both orders were staged.

`docs/storage.md` promises only that an entry "outlives any crash and the loss of either" disk. But the fault budget allows "one bad machine at a time", and the manual states no such limit. Queries warn of the gaps, and a collector keeps the entries.

Six of the nine runs lacked 2,585 entries under this excuse. In one, 124 of a node's entries were gone after its disk was lost at 28 s and another's at 41 s. Copies of its later entries were at that other node. The rest were not traced to a recorder.

### `expired` for a collected key

**A product bug, W2310.** A slave's node that has lost its disk is sent the key again, and no longer knows that it gave it out. A source that has not heard of the collection takes its word, and records `expired`. The manual has `unknown` for that.

The new runs had 25 such entries. For each, the slave's node had lost a disk between the collection and the entry. It was staged with a revocation and with a short lifetime. With the disk kept, there was no such entry.

### A lasting `one-copy`

**A stated limit, and the judge was wrong to expect it to clear.** `docs/keepers.md` says of a bare key that "only the site has the key, and `one-copy` names the node itself".

One key within a site was issued bare at 88.7 s, as its slave moved and just before the blackout. Beside a standby, a moved slave's key is not wrapped (`Ledger::keeps_wrap`), so the alarm lasts until that key is finished.
It was collected at 104.8 s under a token, which finishes it only after a minute of collecting newer keys. The run ended at about that time.

| Staged, once or twice each | The alarm |
|---|---|
| The slave stays | Is not raised |
| It moves, and collects the key with no token | Clears within 1 s of that |
| It uses a token, and collects nothing more | Is still raised 16 s later |
| It uses a token, and goes on collecting | Clears after a minute |

So the alarm outlasts the risk, by up to `key_lifetime_s` for an idle pair. The manual does not say that such a key stays bare, and its advice to repair the node's paths does not help.

### Also in the new runs

- Two runs changed lifetimes, which the check had not tried. In them 148 keys were still in a node's files after their own lifetime, and one of their nodes had lost a disk. That fits `ledger/terms.rs`, which gives a key that comes back the longest lifetime of its stock. **It was not traced further.**
- A slave abroad got an unmarked key 0.5 s after `revoke` began. `docs/gateways.md` allows that until the peer has acknowledged the void.
- One more key was not in a copy of its node's files, which a fold may have torn. It was not traced.

## Found on the way

About 200,000 keys were compared on `c78fcaa4` and builds in between. Three of those runs were set aside, since their clients starved or the recorder lost track of approvals.

- [W2280](../bugs/W2280.md): `revoke` exited with 0 although the application's node was down. It is fixed, and the script that showed it in 6 of 7 tries then held in all 7.
- The manual said that only calls to different machines overtake each other. At one machine, 390 of 2,903 overlapping calls did. It has been reworded.
- Every change from `c78fcaa4` to `ff1f7860` was read, with no flaw found. That reading missed the panic that `514f4034` mends. [Another page](changed-checks-for-0.5.0.md#after-c78fcaa4) has the checks that became looser.

## Not tried

- Times, and any run of over five minutes. So no key reached the default lifetime, and no satellite's passes were hours apart.
- Link key, which clients cannot see. Reuse shows here only in keys that were delivered.
- Tunnels, the proxy, real devices, a wrapped storage key, changes of lifetime, and retirements.
- A peer that calls back while it repeats IDs, two gateways in one network, and a full queue at a gateway ([W2161](../bugs/W2161.md)), which no run is known to have reached.
- A failing `batch` whose revocation has gone ahead ([W2160](../bugs/W2160.md)). Lone revocations went ahead of editions that resumed or were killed.
- Old or empty disks during an upgrade, and faults past the budget.
