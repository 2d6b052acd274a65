# Comparing ledgers, and changes of role

A model that wrote neither tested [the comparison](../decisions/comparing-ledgers.md) and [the rules for changing roles](../decisions/changes-of-role.md), as of `3a1ba3c3` and a few commits later.
It found [L95](../bugs/L95.md) and [S95](../bugs/S95.md), and fixed both, so those fixes have had no independent review. The machine was overloaded, and no time here is a benchmark.

## Keys

One site kept its disks. The other went back to old or empty ones again and again, among kills and cuts at both. Half of the calls had tokens.

- **Real processes:** 4 runs of 50 s, with 166,695 keys and 79 faults. Each site was the loser, with standbys and without. The kernel dropped 1% of the source's packets, and a client rekeyed throughout. Faults came at random, so few will have struck a comparison.
- **Simulator:** 600 seeds of about 3,900 keys, on lines of 0.5 or 2 Mbit/s, 8 to 60 ms and up to 1% loss. Each had four more faults, hand-overs among them, set off by a comparison's own messages.

| Promise | Result |
|---|---|
| An acknowledged key can be collected, and is the same at both ends | Held |
| No key or ID is issued twice, and a pair's IDs rise | Held |
| A key that has been read goes to no other call | Held |
| A retry gets the same keys, also after a lost disk | Held in these runs, with the exception below. L95 was found by reading. |

If a covered source loses **both** disks at once, retries get new keys: 324 of 454, and 344 of 454 in release 0.2.0. Only a lone machine sends memos. The first keys can still be collected.
The simulated runs first demanded the same keys there too, and 52 of 120 failed. The 600 skip that one case, and half of them have a source with no standby.

## Roles

| On real processes, the active machine | Outcome, as in 0.2.0 but for the last |
|---|---|
| Loses all packets to other nodes, both ways or only outwards | One change of role, and no miss |
| Loses 30% of them, or all that it sends of over 200 bytes | The same |
| Loses its partner as its disk hangs | One change, and no miss at the standby |
| Loses the other nodes soon after its partner did | S95 |

The scripts that first showed S77 to S80 pass. In the simulator, a machine that was cut off gave way beside a lossy, far or dead relay too. That missed no rekey up to a 40 ms round trip, 1 at 60 ms and 20 at 150 ms, at 20 a second.
No run changed roles without end. A near site whose own line lost 1%, 3% and 10% of its packets changed them 1, 3 and 4 times in two minutes, which cannot have helped.

After the fixes, the four runs on real processes gave the same results, and S95's missed no rekey.

Not tested: a million keys, delay on real processes, and S84 and P29 beyond their own tests.

## Changed checks

| Check | As strict? |
|---|---|
| P29's and one of P46's expected failures became plain tests | Stricter. P29's has six cases for one. |
| `it_is_sent_again_although_the_session_breaks_…` also takes a listed drop for the report | Yes |
| The search's two marks for listed keys read the new messages | Yes |
| `a_destination_cannot_take_over_keys_bound_for_another` lies in the new messages | Yes |
| So does `a_third_node_cannot_erase_a_pairs_keys` | No. A listing has only serials, so the lie no longer named the pair's key. It now also reports that key's whole ID as finished. |
| Two tests of the bound on awaited keys became one | Weaker: it sets the count, and enters one key. It does fail if the bound is removed. Nothing tests `MAX_UNCHECKED`. |
