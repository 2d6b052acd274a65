# The last check of 0.6.0: the promises

A model that wrote none of the code made this check, on a release build of `8d9980bd`, with new seeds. The recorder and checker are another model's, and share no code with Keybraid.

- **No key was mismatched or used twice, and no ID fell or went to two pairs.**
- **Two keys expired 2 to 3 s early,** which is the new bug [L4260](../bugs/L4260.md). Otherwise only [C17](../bugs/C17.md) was seen to lose a key.
- **The 200 ms held in health, and [not through every fault](#time).** One cause is the new bug P4261. Release 0.5.0 has both bugs.
- Three entries are missing from the audit trail, and one of those is not explained.

## Runs

Each machine was a process, with its data in memory. The 25 runs had 533 faults and 582,054 tries. Each round of faults had at most one bad machine.

| Runs | Aimed at | Cores |
|---|---|---|
| 3 | Gateways, recovery sites, lifetimes, retirements, moves and revocations at once, with standbys in two | Two runs on a host with a load of 100 to 230, and one on four quiet cores |
| 3 | The same with approvals and machines' keys in SoftHSM2, and no retirements | That busy host |
| 13 | Lost sites, power cuts, old disks, second copies, heirs, gateways, far lines, lifetimes, retirements and large batches | That busy host |
| 1 | Past capacity, with six faults | Eight, while the rest of the host was busy |
| 5 | Time: 12 pairs, and one fault at a time for 75 s | Four quiet ones each |

## Verdicts

| Promise | Checked | Verdict |
|---|---|---|
| Both ends get the same bytes | 173,065 keys | Holds |
| No bytes or ID come twice, and a pair's IDs rise | 151,833 keys, and 119,879 replies | Holds |
| An acknowledged key can be collected | 146,187, of which 22,654 waited through a kill, a lost disk or a copy | **2 lost to L4260,** and 384 to C17, which the clients provoke |
| A retry under a token is exact | 35,021 at masters, and 7,258 at slaves | Holds |
| Repeats and single paths are marked, and shielded keys are shielded | 26,880 repeats, 165,391 keys' paths, and 25,973 replies | Holds |
| A key that was read, or has expired, is refused | 15,561 and 10,948 calls | Holds |
| No outsider gets a key; a revocation holds, and ends earlier keys | 6,913, 579 and 1,087 calls | Holds |
| Ended keys leave the files, and waiting ones are there | 115,160 and 6,867 searches, in 142 decrypted copies | Holds |
| A recovered home serves nobody | 200 stays | Holds |
| The trail has each key | 330,967 entries | **3 missing.** Two fit [L782](../bugs/L782.md). For the third, see below. |
| Errors are explicit, and no process ends by itself | Every try, and 619 starts | Holds |
| No call hangs | Every try | **25 got no answer in 5 s,** in one busy run. Its gateway's machines got about 6% of a core each, which fits [S11](../bugs/S11.md). |
| Service returns | 500 pairs | **15 were not served** 5 to 10 s after the last fault, all in busy runs |

- Of those 15, eight were behind that starved gateway, whose site was also not ready for 35 s. The same seed on quiet cores, in a shorter run, showed none of this.
  Three were behind another gateway, and one got `overloaded`. Those were not traced.
- The other three were the harness's fault. It gave up before a move's second approval, which also explains 23 reports of unfinished changes and 22 late `catching_up`. Two more runs, with that mended, had none.
- Eleven handshakes were closed with `internal_error` outside the excuse below: seven on the busy host with an HSM, and four as a paused gateway woke.
- **The third entry** is the `delivered` of a marked repeat, at a node to which its slave had just moved. That node got an old disk 20 s later, after its recorder's first machine had been replaced. The entries beside it have copies, and the key's first delivery is in the trail. The cause was not found.

## Time

Of 43,891 calls, 2,239 could not be served, for want of a running machine or a path. The median of those in time was 1.6 to 7.8 ms by run. **Another 413 were refused or late,** each beside a fault or a move:

| Calls | When | Judgement |
|---|---|---|
| 166 | A site's syncs took 300 ms, and it was then cut off and recovered | Slow disks are a stated exception |
| 149 | A gateway's active machine was paused for 3.2 s | **P4261.** The peer goes on calling it for 2 s. Staged apart, a pause cost 7 of 24 rekeys, and a kill none. |
| 84 | A node with no standby was cut off, or had been within 0.7 s | Most are pairs within it, which the manual says get `catching_up` |
| 11 | Other takeovers at a gateway, and a relay's restart | Not traced |
| 3 | An application was moving | Not traced |

Seven refusals took 200 to 220 ms, six of them at a node that was cut off. Of 25 replies that took over 200 ms from their sending, 22 came around that gateway's pause and three from a cut-off node.

**Past capacity,** 37,864 rekeys were served and 43,118 refused as `overloaded`. Nothing was lost or wrong, and service returned.
But 61,924 of about 155,000 replies took over 200 ms. The two flooding clients were themselves behind for 28 s in all, so that overstates [S2420](../bugs/S2420.md) by an unknown amount.

## The checker

It caught 52 of 52 defects that were planted in a record of `c8ac1d1f`. It sets aside calls that overlap a revocation or name a key that may have expired.
So a second checker, which caught 3 of 3, compared all 151,867 keys with no excuses, also across runs. It found no mismatch or reuse.

Of those keys, 5,607 never reached their slave: 3,830 were past the shortest lifetime that they can have had, 347 were revoked, 1,388 were never asked for, and two were L4260.
The other 40 were asked for only beside a key that had ended, so **nothing shows whether they had survived**.

## Excuses

An upset is a kill, pause, cut, slow disk, second copy, change of role or move at the nodes concerned.

| Count | Excused | Bound |
|---|---|---|
| 46,642; 68; 2 | No answer | The machine was down since the connection opened; it was paused for 1 s of the try, or in its last second; the client stalled for half of it |
| 146 | TLS `internal_error` | After 0.4 s, in the flood or within 2 s of a stall of the host |
| 19,488; 2,618 | An ID out of order | The call, or its token's first try, was sent before the higher ID came |
| 126; 43 | A retry gets new keys, or `catching_up` | Past the first keys' shortest lifetime; within 9 s of their end |
| 11,550 | An unmarked repeat | The same token as the first reply |
| 22,873 | A single path | It was marked. **No bound** on whether a second path was there. |
| 695 | Only the slave is told of one path | A lost disk, move or copy while the key waited |
| 35; 2; 1 | A read key comes back, marked | An upset within 1 s of the reading; a lost disk, copy or move before 2 s of calm; a token that had been sent it before |
| 275 | A key outlives its lifetime | Its source's time down, 1 s a crash, 3 s a lost disk and 5 s for a token. Then 3 s of calm, or 4.5 s after a start. |
| 39; 2 | A read or expired key is in the files | That bound and 5 s. The read ones need a fault that can forget the reading ([K726](../bugs/K726.md)). |
| 317; 5 | A waiting key is not in a node's files | **Wide:** either application has moved since, or was recovered within 30 s before; under 3 s of calm, or 10 s after a lost disk. Each is still judged at its collection. |
| 17,333 | No entry at the node | It lost its disk, and a recorder has the copy |
| 1 | `one-copy` 35 s after a round | **None.** It was at the starved gateway, and had cleared by the end. |
| 1,367; 47 | 503, 10 s after the last fault | The other site's answer is judged; the token's keys have left a gateway |
| 320; 13 | `overloaded` for `dec_keys` | A disk of that node was slow; it was stopping |
| 1,124; 939; 176 | Not served, in the runs for time | The caller's node had no running machine; no path or second path was left; the slave's node had changed within 25 s and could not reach the master's |
| 3 | Late, in those runs | In time but for a measured stall of the host |

The other 20 runs do not judge time. Their 106,600 reports of late or refused calls were set aside, with their excuses.

## Not tried

- Link key, which clients cannot see. Reuse shows here only in keys that were delivered.
- Tunnels, the proxy, Keybraid's own clients, devices, a wrapped storage key, a peer that is not Keybraid, and the operator's reports.
- Upgrades, which [another check](last-check-scripts-0.6.0.md) has. Faults past the budget, tampered links, shortages, quotas and the retirement of a dead node.
- Real disks, more than 20 machines, and any run of over five minutes. So no key reached the default lifetime.
- A move or a revocation past capacity, since that run drew none. Only two retirements went through.
