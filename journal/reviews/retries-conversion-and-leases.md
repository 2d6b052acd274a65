# Retries, store format 6, and leases without loans

A model that wrote none of these tested them on real processes, at `e6be1671`, and read the checks that had changed.
The network had five nodes and three paths, with pairs between two nodes and within one. Clients recorded every call and reply. The machine was overloaded, so lateness was not judged.

It found [S90](../bugs/S90.md) and [W98](../bugs/W98.md). No key was lost, altered or given to two calls, and no ID fell.

## Promises and results

| Promise | Trial | Result |
|---|---|---|
| A retry gets the same keys while they last, and its slave can collect them | Nine storms of 110 s, with 18 callers and 2,644 tokens: kills, pauses, cuts and slow disks around a lifetime of 8 s; short rollbacks; lost disks with neighbours paused; moves with a holder down. Two had standbys. Two, at `1a2ba468`, lost 2% of packets. | Held. One key expired while its slave's node was paused, and a fault of the rig left one uncollected. |
| New keys come only 3 s after the erasure | The same | **W98** |
| [W87](../bugs/W87.md) | An outage of 630 s, five retries, and another crash | All five collected. In release 0.2.0, none. |
| [L83](../bugs/L83.md) | Keys given up without a quorum, a retry, a rollback of 2 s, and another retry | None of 24 tokens had two sets of keys. In the release, 12 had. |
| A withdrawn key's token is freed | A crash, a lost disk or a takeover while it waits for the witnesses | Served within 5 s |
| Overlapping retries agree | Three at once for each token, with syncs of 60 to 400 ms | All 816 served tokens had one key, still there 16 s later |
| [K15](../bugs/K15.md) | A move with either holder down | Marked until it is back, but for a pair that refuses one path |
| Released data opens whole | The release's network, with and without a standby. Its machines were killed 282 times, at every first to third write or sync, until converted. | Every waiting key, token and trail entry, the reserves, a revocation and a move |
| No serials without a quorum | Restarts in a minority from whole, old and empty disks, with the clock set back | Refused, and served again with higher IDs once healed |
| A hand-over in a minority is refused | At once after the cut, and 4 s later | It serves on. The command takes 30 s to fail, and says that it "was begun". |

Once keys were hybrid, at `e138e314`, five storms with 1,576 tokens, both conversions, L83 and the lone node's overlapping retries and restarts were repeated. Only W98 showed.
Two keys expired while their slave waited on a paused machine. Old trail entries gain `"hybrid": false` in a query, and are otherwise the same.

[W89](../bugs/W89.md) and [L85](../bugs/L85.md) were not staged on real processes, nor the exact cases of [W88](../bugs/W88.md), [L86](../bugs/L86.md) and [W84](../bugs/W84.md). No line was slowed.

## New refusals

One refusal was agreed for these changes: that of a node which restarts among a minority of its witnesses. Every older test that now expects `catching_up` in place of a key is that case. These are refused too, where the release served:

| Call | Until | Why |
|---|---|---|
| Any `enc_keys`, once only the standby has restarted in a minority | The split ends | S90 |
| A retry within one node, after a lost disk, while any neighbour is dead | That one returns or is retired | W88 |
| A retry whose keys expired or were given up in a minority | The split ends | L83 |
| A retry while syncs take 250 ms, as `overloaded` | The disk is quick | W87 |

The last three follow from the rules that a reply waits for its commit, and that no timer gives a known retry new keys.

## Changed checks

These verdicts come from reading. No bug was planted.

| Check | As strict? |
|---|---|
| Marks removed for W84, W87 to W89, L83, L85, L86, K15 and A43 | Stricter. L86's test still collects whatever was issued in the minority. |
| Tests of loans, and the planted `LoanIgnoresMoves` | Gone with their code. Their checks of rising IDs remain. |
| `ids_increase_whatever_restarts_in_and_out_of_a_minority` | Its checks are. Its guard of coverage is **weaker**: it counts any `catching_up`, not just those for want of a lease. |
| The planted `ReplyUnconfirmed` | **Weaker.** It now skips a retry's commit too, so nothing shows that a missing confirmation alone is caught. That matters once any reply needs no commit. |
| The seeds of S60 and S76 | S76 has a script with a control. S60's seed now shows its other symptom, so no longer the key that cannot be collected. |
| A reply stored by release 0.1.0 | Stricter on who gets it. **Looser** on its erasure: within 700 s, where it was 4 s, since it is now a key read under a token. |
| The fault budget | Stricter. A copy now counts as a restart for a finished key's retry, which the excuse for copies covered before. |
| [T9](../bugs/T9.md) | Looser only while no process of the node has room on its disk. A test shows that a rise stored too late is still caught. |
| [T10](../bugs/T10.md) | Yes. Each free answer was counted beforehand. |
| [T11](../bugs/T11.md) | **Looser, a little more than it must be.** It also counts keys that the original issued while the copy ran, which the copy cannot know. That can hide only a false `quota`, for one lifetime. Its test covers earlier keys and a later start. |
| [W19](../bugs/W19.md) | **Asks less:** `unknown` in place of an alarm, with a control. A sound link comes to that state too, so such a cut is still not detected. The two older scripts pass. |
| [W46](../bugs/W46.md) | Stricter on false reports. **Looser** on true ones: process tests accept `unknown`, and only a unit test, which is told that it has every trail, demands `lost`. |
| [W50](../bugs/W50.md) | Yes, and it passes. It is now a script, which `cargo test` does not run. |
| [W94](../bugs/W94.md) | Two checks of a link's forecast went with that forecast. A site's is checked against the truth, which is stricter. |
| [A59](../bugs/A59.md) | Stricter. Damaged exports are checked with `--allow-unsigned` or a CA, so they still fail for their own reasons. |
