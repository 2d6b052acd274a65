# Hybrid keys

A model that wrote none of this read the construction and the changed checks, and tested it on real processes. It is no outside cryptographic review.

## The construction

| Question | Answer |
|---|---|
| Do mixers pass any relay? | No. They go on direct connections, which offer only X25519MLKEM768 and resume no session. |
| Can a stream repeat? | Each shipment and each bind draws its own mixer, and a shipment is packed once. A mask serves many keys, each from its own ID as the counter, whose last 43 bits are zero. |
| Are uses kept apart? | Each has its own HKDF label. A block's name and a mask's share one, but never a mixer. |
| What does the check value cover? | The manifest and all the mixed text, and through the block's name the paths. Its length comes from the waybill, and it is compared in constant time before anything is unmixed. |
| Does the pad still hide everything? | Yes. The check value goes under it, and no mixer or name depends on key. |
| Is each secret erased? | Shipments' and binds' mixers are never stored. A waybill that is repeated after its shipment has landed stays in memory for 30 s. `mask.key` is never renewed, even by `replace`. |
| Is `"hybrid": true` so? | No key was found that has it wrongly. It does not tell a renewed mask from `mask.key`. |
| Is the threat model so? | It said that whoever runs every relay can neither learn nor alter a key. Those nodes are also the keepers and holder of a key within one node, as it now says. |

## Real processes

Five nodes, one with a standby, served seven pairs, each asking up to ten times a second. Three pairs were within one node, one was shielded and one had a slave that moved.
A quarter of the calls' keys were collected only at the end. Faults came one at a time: kills, pauses, takeovers, lost disks and moves. Every answer was recorded. The machine was overloaded, so the 200 ms promise was not judged.

| Run | Keys | Lost, wrong or repeated | `bad-path` or `bad-frame` | Longest time without a key |
|---|---|---|---|---|
| Perfect lines | 16,530 | 0 | 0 | 1.2 s |
| Round trips of 4 to 60 ms, with stalls of 0.2 s and broken connections | 9,981 | 0 | 0 | 2.2 s, with pauses of 2 s |
| Upgraded from release 0.2.0 under load, with waiting keys and thawed stock | 12,023 | 0 | 0 | 2.1 s, likewise |

All three were repeated after the fixes of L100 and L101, with 40,127 keys and the same outcome.
The lines were proxies, so no packet was really lost. In the upgrade, the trail called no earlier key hybrid, and no later one anything else.
`one-copy` sometimes lasted over 30 s after a lost disk, as it does in release 0.2.0. The cost in CPU was not measured.

| Trial of the mask | Result |
|---|---|
| Ten disks of a ring of six are lost in turn | Held |
| The holder is down while the node loses its disk | `catching_up` until it is back. Release 0.2.0 needed only the keepers. |
| Two possible holders retire in turn, and a third remains | Held |
| A new CA, and then `replace`, with a key under `mask.key` | Held |
| The last holder retires, or one that has the only copy | [L100](../bugs/L100.md), whose fix brought [S100](../bugs/S100.md) |
| The holder has long been dead | [L101](../bugs/L101.md) |
| A triangle is upgraded | [K30](../bugs/K30.md) |

## Changed checks

| Change | As strict? |
|---|---|
| The search excuses a key that went with its node's disk and its holder's | No: the promise itself is weaker. The excuse is narrow, since it needs a trial outside the budget, both losses, and a sighting of the mask on neither disk. But no check asks whether the holder had the mask when the key was acknowledged, which is L101. |
| The wire checker joins shares and mask | Stricter under a holder's mask, where it now compares every byte. Weaker for one share under `mask.key`, where any other bytes pass. A key with no mask passes too, so only the scripted stories show that keys are hybrid. |
| The search's coverage leaves out `bad-path` | Nothing is lost, but no seed would report a false one |
| [P51](../bugs/P51.md) and [P52](../bugs/P52.md) mark two tests that passed | Each allows just one missed rekey, and fails on any other count. That the added packets only changed which ones are lost is likely, and was not shown on the earlier code. |
| [P53](../bugs/P53.md) marks five scenarios that passed | No. They are a real loss of capacity. As first marked, they would also have passed with every rekey refused, so each now has a looser limit too. The worst pair of sites in a local shortage gets 77% of its fair share: the limit of 80% is marked, and 70% must hold. |
| P8 has another seed | Yes. The old seed stays, and must pass. |
| S60's seed is expected to show its first symptom again | Yes. Any other violation still fails. |
| `atomic.rs` leaves out `mask.key`, and `up.rs` counts it | Yes. It is no certificate's key, and its permissions are checked. |
