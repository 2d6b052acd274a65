# A third review

A model that wrote none of the code read every changed check and test from `7c3bf81` to `4816927`, and tests that were added and then altered in between. It also read the new
certificate code beside webpki's path builder, and the change of voters beside [its page](../../docs/takeover.md). Runs were on a busy 32-core machine, in the dev profile.

A **looser** check passes something that it used to fail. Such a change is **justified** if the product's stated promise changed with it.

## The checker

| Change | Verdict |
|---|---|
| `moved-on` replaces the 3 s for a lost reply | Stricter. It was needed in 11 of 600 seeds. |
| Its corrections: a reply being written, broken repeats, higher IDs after a restart, keys at the same instant | Looser than its first version, and justified: the first three count towards a whole quota of unfinished keys, as the node does. One gap is left. A repeat whose reply never left does not start the checker's minute again. |
| Two lost disks need the key to have been on no disk, and no calm between | Stricter. Still needed in 125 of 600 seeds. |
| `collection-undone` needs the record to have been lost | Stricter, but the broadest excuse: 317 of 600 seeds. |
| Clock jumps, and noise within one node, excuse nothing | Stricter |
| `overtaken` covers a call at a master's old home | Looser, justified. The calls must still overlap. |
| A key leaves the quota after 1.7 s, not 3.3 s, and so does one that was never sent | Stricter |
| A full quota is taken to stay full for 0.8 s, and a report may wait out a lost disk's 10 s | Slightly looser. The count also keeps keys that the slave has passed, so only scripts and the audit test that rule. |
| Shed refusals are capped, judged by class, and gain nothing from emptied pools | Stricter |
| Bulk is judged on the inflow alone | Looser, justified by [the rule for bulk](../../docs/routing.md). The judge does not check that bulk gets the 40 s of a link that it may take. |
| Key that a full device dropped is no supply | Looser, justified. A node that stopped drawing would in the end have its refusals shed, so `sim/tests/devices.rs` must catch that. |

## The search

| Change | Verdict |
|---|---|
| `not-durable`, two winners, a seed that never ends, slaves that wait 8 s, pages searched for keys | Stricter |
| Keys with a token, or no sign of being read, must be erased in only 1 seed of 16 | Looser, justified: they are now kept for a minute of rekeys |
| Standbys in a third of seeds, and in every drill | As strict: 40% before and after |
| The planted early vote must show as two winners, not as harm to an application | As strict, though a panic has the same kind |
| Two winners are excused once any second copy of that node has run | New, and broader than it needs to be |
| No change of voters at a node that loses a disk in the general faults, and no mass restore across one | Narrowed after failures. [See below](#the-narrowed-draws). |
| The drill demands nothing within 1 s of a machine's coming or going | **Looser than the target, with no promise to justify it.** [See below](#the-drill). |

### The drill

The target is no miss when every site loses a machine, and the second that is left out is the one in which the takeovers happen. A loss of 20 or 300 ms lies wholly inside it.

In 8,000 seeds from 300000000, 13 of 773 drills missed 55 rekeys there. Of the 305 with three voters that have no standby, 4 did. The latest miss fell due 943 ms after its fault, in seed 300003309, so the second
cannot be shortened. The check is new and takes nothing away, but it shows only that service is back within a second. On small young rings the target is missed.

### The narrowed draws

With both narrowings taken out, 4,363 of 13,000 seeds had a change of voters and a lost disk at the same node. Some of those are drawn anyway. None reused key or lost one without an excuse.

One had two winners: seed 302002218. Both machines lost their disks after a new list was configured and before the old was closed, and one was then restored from a copy that named the old list.
With both disks empty, nothing is left to say that the old list is open. It is a limit of the design, so the narrowing is justified, though it leaves out more than that case.

## The audit and the benchmark

| Change | Verdict |
|---|---|
| No allowance for a late retry; narrower excuses for two disks, doubt and half-made moves; exact retries with no time limit | Stricter |
| A marked repeat passes until the slave has moved on, not for 3.5 s | Looser, justified by [lost replies](../../docs/api.md#lost-replies). The `finishing` probe tests the end of it. |
| With an `Idempotency-Key`, doubt has no 5 s limit | Still stricter than before |
| 2 rekeys in 1,000 retry late, which shifts the seeded draws | Stricter |
| A fault of the `active` machine spares nodes that have no standby | As strict. No earlier plan aimed one at such a node. |
| `aligned` gives the generator its own cores | An easier workload, and the one that its target names. Its figures cannot be compared with earlier ones. |
| `overload` allows 1 slow call in 1,000, and `overload-kill` any number | New. The first is its target. Neither is "every call within 200 ms". |
| `reconnect` ignores calls that are unanswered for 1 s | **A new excuse, against "never a hang".** Connected pairs may still miss nothing, and the rest only for 5 s. |

## Tests

| Change | Verdict |
|---|---|
| curl and three outside clients may get up to 20 repeats before a 400; tests of a prompt close get 5 tries | Looser, justified: a close now counts only within 50 ms of real time. Only `up.rs` checks that those repeats are marked. |
| The harness sends a later request after `dec_keys` | As strict for what it tests |
| Tests of the timer, of the client's store of late replies and of the daemon's 2 s | Gone with their code. Tests of the rules that replaced them are as strict. |
| Erasure tests keep a key that has a token, or collect without one | Looser, justified. Its erasure is still tested. |
| The upgrade test no longer needed `audit query` to succeed | **Looser without cause. Restored** for every node with one machine. |
| The slave that gives up no longer met a pause of 4 s | **Looser without cause. Restored,** beside the late retry. |
| Cover 200 ms after a change of voters became a takeover 20 ms after it | As strict for takeovers. The first version still fails, since an idle node reports cover 1 s late. |
| A spreading isolation is drawn only with a peer lost before the partner | A stated limit |
| Long bursts moved from a mesh to a grid | As strict. The mesh passes too. |
| The test of spread keys sets `reserve_s = 600` | Same thresholds, but not at the new default |
| A late burst is awaited for 2 periods, not 1.5 | Follows the code |
| Shortage fixtures, `--yes` and `--role`, the 400 for a bad ID, audit entries at a restart, packaging, stunnel, the dashboard | As strict or stricter |
| The page for tampering left the hand-written alert test | As strict: CI tests it on a recorded fault |

## Findings in the code

**A wildcard reached an excluded host.** A CA that excludes `vault.example.com` could certify `*.example.com`, which was then accepted for that host. webpki refuses that, but is not given a CA's constraints if any
is on an email address, a URI or a directory name, nor those of the CAs above a trusted one. The code that stands in for it followed OpenSSL. It is fixed in `ba91fa5`, with a test that failed first.

No other way in was found through roles, CRLs, pinned devices or the order of a path.

No fault was found in `changeover`, `roll`, `canvass` or `reach`. One difference from the page is harmless to safety. A change of voters goes on once too few of the new list are open to make a majority, so 2 answers of 4 are enough, where the page says a majority.
