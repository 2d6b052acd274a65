# Recovery sites, evacuation and deposits, on real processes

A model that had written none of the three tested them at `b2555a8c`, and again after its own fixes.

**Method.** Six nodes and ten links of 400 kbit/s ran from bundles in a network namespace, where nftables cut lines or lost packets. Pairs ran out of the site, into it and within it, at about 85 keys a second in all.
Each master followed its site, while other clients kept calling every machine at both sites, with new calls and old tokens. Two keys in five were left to wait. The host was busy.

Every request and reply was recorded, over 410,000 in all. The record was checked for the same key at both ends, rising IDs, no key or ID twice, no unmarked repeat, the same keys for a retry, collection, and each final 400 or 401.

## Found

| Bug | |
|---|---|
| [L350](../bugs/L350.md), fixed | Retiring a recovered site lost the keys between its applications |
| [S351](../bugs/S351.md), fixed | A retry waited for pads that no keeper would send |
| [S350](../bugs/S350.md), fixed | Such keys did not follow a slave beyond its recovery node |

The manual lacked these, and now has them:

- At 40% to 60% loss, a site served almost nothing for 20 s and was not recovered. At 45%, `evacuate` restored service in 0.3 s.
- A change of `recovery` away from a dead node stops masters at a healthy home, until that node is vouched for or retired. So does a `move` after a recovery, without `--stopped`. The command says so only afterwards.
- With its recovery node lost too, a site takes two evacuations.
- The Python client took 4.2 to 6.1 s to rekey across a loss. So 4 of 9 such calls were refused at its 5 s deadline.
- Any two nodes can feign a recovery. The threat model did not say so.

## Held

| Trial | Result |
|---|---|
| The site is killed, paused or cut off, both ways or either | Served at the recovery node after 3.7 to 4.5 s |
| It returns with its own, an old or an empty disk | It issued nothing to those that had left. `--back` left a gap of 0.1 to 0.7 s. |
| 18 outages of 3.3 to 5.5 s, each soon after `--back`, with 3% or 10% loss at two other machines | Nothing wrong |
| Round trips of 40 ms | Recovered in 4.1 s. After `--back`, a key from the stay away took two tries, the first refused as `overloaded`. |
| Two sites that recover to each other; two recovery nodes for one site; a second copy of the site | Nothing wrong but S351 |
| The recorder or recovery node loses its disk just after a recovery | Keys that it shared with the site waited for that. None was lost. |
| The recorder is killed with the site, or 3.7 s later | No recovery while the site was down, as documented. Two sites can be each other's recorders, and then neither is recovered. |
| A revocation and a move, 1 to 3.4 s into a cut | Nothing wrong |
| All machines, or all but the site's, stall for 6 s; the site for 2.7 s; 5% or 20% loss | No needless recovery |
| A blackout with either machine missing | Served 2.2 s after the start |
| `evacuate --stopped` at 40% loss, or with guarantees | IDs rose, and every key was collected |
| Shielded pairs, pairs that refuse one path, and SKIP | Every key was collected at the recovery node |
| Deposits: a lone node's disk is emptied or old three times, its recorder's twice with it, at 5% loss and with a neighbour paused | All 1,429 keys and every retry were right |
| 3,000 fresh seeds that lose a site, and 2,000 more after the fixes | None failed |

A retry got new keys only across an operator's move, as documented. The only other final answers were for revoked names, or from a node where the caller did not live.

**Not tried:** Tidewater at peak load, 5,000 applications, and the loss of unsynced writes.

## Changed checks

| Check | Verdict |
|---|---|
| `Safety::ends_of` | As strict for a pair with no recovery node. For others it allows only the signed node, though at any time. The order of IDs covers that. |
| Three cases left to the seeds that lose a site | As strict: they are new, and demanded there |
| `site-loss` excuses its pairs | Nothing is loosened, since the fault is new. But shortage has no bound, so a run in which no pair ever rekeys again has no violation. Read the report's count. |
| Three members in a view | As strict for an unguarded one |
| Golden views | They gain two zeros, in an unreleased format |
| The search's excuse for a wrapped key | Stricter: it needs the node's disk and a keeper's to be lost, and the deed to be on no other |
| The dashboard's "a site that waits is down" | As strict: the one command that it allows is run as pasted by a new test, which fails if there are two |
| L200's and L235's tests | Stricter: they must pass, and check more |
| `keys_that_were_read_are_not_sent_again_at_the_cost_of_new_ones` | Unchanged. It passes by its timing, and [P260](../bugs/P260.md) has the failure. |

**[The deposits' proof](../decisions/deposits.md#what-no-design-can-do) holds,** by a reading of `Reclaiming::obstacle`. It understated the case: a reply waits for one deposit, so one silent keeper can be enough. That is corrected.
