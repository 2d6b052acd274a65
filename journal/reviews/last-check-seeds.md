# The last check: fresh seeds, and tokens at a recovery node

A model that wrote none of the mechanisms did this. It wrote the fixes of [L560](../bugs/L560.md) and [L561](../bugs/L561.md), which nobody else has reviewed.

**The check is not passed.** The last build ran 100,000 seeds, and 73 failed. No known issue covers one of those, and 21 more were not traced.

The rest of this page is about the first 85,500. The other 14,500 added six of the untraced failures: five hangs, and a false `quota` in seed 8796190027047.

## The runs

Each fix began the search again, on new seeds.

| Build | Code | Seeds begin, in each range, at | Seeds | Failed | Fixed afterwards |
|---|---|---|---|---|---|
| First | `1a7f07c5` | 73,000,000 | 12,750 | 14 | L561, a lost key |
| Second | With L561's fix | 85,000,000 | 43,500 | 30 | [W580](../bugs/W580.md), which L560's fix had let in |
| Last | With W580's, as in `e1f16033` | 97,000,000 | 85,500 | 67 | |

| Range (× 2⁴⁰) | Second: seeds | Failures | Last: seeds | Failures |
|---|---|---|---|---|
| 0, ordinary | 9,000 | 1 P561 | 17,000 | 3 not traced, 2 P8, 1 P561 |
| 1, roles | 4,500 | None | 8,500 | None |
| 2, witnesses | 4,500 | None | 8,500 | 1 P561 |
| 3, mixed | 4,000 | 2 P8, 1 P561 | 8,250 | 2 not traced, 1 P8 |
| 4, old settings | 4,000 | None | 8,500 | 1 lost raise |
| 5, within the budget | 4,000 | 1 W560 | 8,500 | None |
| 8, poor lines | 4,500 | 2 P560, 2 S420, 2 S88 | 8,500 | 9 not traced, 8 S420, 7 S88, 2 S560 |
| 9, areas | 2,250 | 1 P561, 1 T560 | 4,250 | 2 S420, 1 P8, 1 not traced, 1 S88 |
| 10, slow disks | 2,250 | 15 S460 | 4,500 | 23 S460, 1 T560, 1 W561 |
| 12, views | 2,250 | None | 4,500 | None |
| 20, a lost site | 2,250 | 2 W580 | 4,500 | None |

## The failures

Seeds were replayed with a trace. Where a pair got no keys, they were also replayed with one thing eased: a round trip of 20 ms, syncs of 2 ms, one key a call, or 200 s to recover. No test was changed.
Easing moves a seed's timing, so it supports a cause without proving it. The counts are of the second and last builds together.

| Issue | Seeds | Kind | Evidence |
|---|---|---|---|
| [W560](../bugs/W560.md) | 1 | An ID falls | Traced call by call |
| [W580](../bugs/W580.md) | 2 | A retry gets another key | The same |
| [W561](../bugs/W561.md) | 1 | A false `quota` | The keys are withdrawn, and no quorum answers |
| [S460](../bugs/S460.md) | 38 | A pair gets no keys | All pass with quick syncs. 30 have lines of 150 ms and syncs of 50 or 60, and pass with near lines too. |
| [S420](../bugs/S420.md) | 12 | The same | The recorder is typically 0.8 to 4.2 s behind. All pass with one key a call. |
| [S88](../bugs/S88.md) | 10 | The same | Lines of 150 ms, and no recorder far behind. All pass with near lines. |
| [S560](../bugs/S560.md) | 2 | No keys, or a slow collection | Keepers are still sending their pages |
| [P8](../bugs/P8.md) | 6 | A missed rekey | Three or more machines fall silent in turn |
| [P561](../bugs/P561.md) | 5 | The same | `warming_up` after about 100 ms, as both sites change machine |
| [P560](../bugs/P560.md) | 2 | A late refusal | It leaves with a commit of over 10,000 records |
| [T560](../bugs/T560.md) | 2 | The same | They pass once the simulator counts the time in the queue |

So S460 shows in 1 of 180 seeds with slow disks, and P8 in 1 of 22,000 of all. Their known issues say 200 and 15,000, which were left.
The first build also showed [S561](../bugs/S561.md).

### A raise of the lifetime is lost

**No known issue or test covers seed 4398143512595,** in which a slave's retry is told that its key is not found. It is past the fault budget, since both ends have old disks and settings, but those may not be needed.

The key is issued under a lifetime of 6 s. The source hears of a raise to 30 s, tells the destination, and is killed before its sync. It restarts under a lifetime of 2 s, and does not take up the destination's word of 30.
So it ends the key at both nodes 11 s after its issue.

### Not traced

| Seed | Kind | What the search says |
|---|---|---|
| 97003766 | hang | pair 1 gets no keys |
| 97023301 | hang | pair 4 cannot collect a key |
| 97034217 | hang | after losing a machine at each site, pair 8 missed a rekey at 7.925 s |
| 3298631887412 | hang | after losing a machine at each site, pair 5 missed a rekey at 7.121 s |
| 3298631896291 | hang | pair 3 gets no keys |
| 8796190023386 | hang | node 1 cannot use its link to 5 |
| 8796190025315 | hang | node 5 is left without cover |
| 8796190025749 | hang | node 1 still stores a key, which was collected |
| 8796190033810 | hang | pair 3 gets no keys |
| 8796190035346 | driver | node 1: neither of two copies of it stopped |
| 8796190035792 | hang | pair 3 gets no keys |
| 8796190036082 | hang | node 3 still stores a key, which was collected |
| 8796190036272 | hang | pair 0 gets no keys |
| 8796190036335 | hang | pair 5 gets no keys |
| 9895701650483 | hang | node 2 cannot use its link to 1 |

With 200 s to recover, 97023301 passes after 53 s, and 8796190036082 still fails. Seeds 8796190033810, 8796190025749, 3298631896291 and 8796190035792 pass after 31, 32, 45 and 185 s.
Seed 8796190025315 is still without cover then, and 9895701650483 has a pair with no keys.

## Against the gate

[The gate](../decisions/views.md#the-gate) is still not passed.

| It asks for | Outcome |
|---|---|
| 100,000 fresh seeds on each protocol | Missed: the old protocol was not run on them. |
| No lost or reused key | None is reused. One ends early, as above. The first build lost one, which is fixed. |
| No new kind of failure | Missed. That page's table has no false `quota`. W560 is open too, though the old protocol also let IDs fall. |
| At most 1.5 times the failures | Probably met, but on other seeds. In ranges 0 to 5 and 8, 37 of 67,750 fail, against 691 of 78,000 for the old protocol. Off poor lines it is 11 of 59,250. |

## Tokens at a recovery node

It read the fix of [W430](../bugs/W430.md), commit `4a507640`, and found no fault in it. It then ran five nodes as real processes, while four clients asked for batches under tokens, within the site and out of it.
Every call was recorded. After the fault, each acknowledged call was retried and collected, and the keys compared. A poor line had a round trip of 30 ms and 2% loss, or 60 ms and 5%.

| After the site is lost | Lines | Outcome |
|---|---|---|
| Nothing else fails | Clean and poor | A new token is served after 3.7 to 4.8 s, and every retry gets the same keys |
| The recorder is wiped while the recovery node sleeps | Clean and poor | Tokens get 503, and other calls are served. A new token is served within 1 s of the site's return, and every retry then gets the same keys. |
| The same with an old disk | Clean | The same |
| The same, and `evacuate --stopped` | Clean | New tokens are served at once. Earlier keys get 503 while the site stays away. |
| The recorder only restarts, or the site returns first | Poor | Every retry gets the same keys |
| The recorder is silent until after an evacuation | Clean | **96 of 192 keys were lost,** which is L560 |
| The same, with its fix | Clean and poor | None is lost. Neither the site nor a keeper can be retired too soon. |
