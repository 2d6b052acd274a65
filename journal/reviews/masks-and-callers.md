# Renewed masks, and callers' certificates

A model that wrote neither reviewed both, and wrote the mends below. It found no fault in [the certificates](../decisions/audit-trail.md#the-callers-certificate).

## Findings in [the renewal](../decisions/renewing-masks.md)

| Case | Verdict |
|---|---|
| A recovery node is away for two epochs, and its site is then lost | **Acknowledged keys were lost** for want of a mask, in a scripted test. Renewal now waits for that node's word that it has stored the next. |
| A view that is played back as another node's | [W440](../bugs/W440.md), an older bug that frequent views brought out. It is fixed. |
| An old disk whose masks are erased, with a keeper away or not | No finished key comes back, and renewal goes on |
| A neighbour that stays silent | It stopped renewal unseen. Now `old-mask` is raised. |
| A leader with an old bundle and no recent view, as after a forced takeover | Read, not run. Its wraps can be older than its partner's file, and its recovery node gets older masks. If it is then lost too, keys get `catching_up` until the bundle's file is put back at the site. |
| A false view with the last epoch | Read, not run. Held keys are wrapped anew, the bundle's file opens any others, renewal ends, and `old-mask` follows. |

## Trials

Epochs lasted from 1 s, in place of 6 hours.

**The search** ran 5,000 such seeds, each kind from 4,400,000: 2,000 ordinary, 1,000 within the budget, 1,000 that lose a site, 500 mixed, 300 with old settings and 200 that aim at views.
Masks were erased in 4,888. One failed, for W440. A planted early erasure is caught by the second seed.

**Real processes** ran a copy of the program with only that constant changed, on a machine with a load of about 100 on 32 cores. So they say little about the 200 ms.

| Run | Faults | Result |
|---|---|---|
| The independent audit twice, 27,000 rekeys, most within one node. The second abandoned no key. | Empty and old disks, five with the bundle's file put back, takeovers, a blackout, a second copy | No safety promise was broken. The first had 21 misses. |
| Three drills of 16,500 rekeys, on lines of 20 to 120 ms that lost 1 to 6% | Lost disks, takeovers, and a site lost while its recovery node was down | Two had no violation, and 628 and 632 misses. With no renewal it was 673. The third sent tokens: it had 1,089 misses and 304 violations. The ten that it listed were rekeys missed 10 s after the loss, and its last pair took 14.5 s. It had no control run. |
| A drill of 13,600 rekeys | Six nodes killed as they renewed, five losing a disk, and a lost site | 213 misses. Ten count as violations, being over 10 s after the site's loss. There was no other. |
| `examples/recovery.sh`; and a recovery node paused for 12 s until its site was destroyed | | Every key was collected |

A key that is uncollected, was read under a token or came back after a lost disk holds its epoch until it expires. So in these short runs a node's renewals mostly ended at its first fault, or sooner.
