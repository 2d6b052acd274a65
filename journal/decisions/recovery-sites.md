# Recovery sites

**The rule.** A site whose applications have a recovery node replies only with its recorder's word. So the recorder can fence it, and the witnesses can then choose a view that moves those applications.
[The manual](../../docs/recovery.md) has the details.

## The problem

In a trial, a site with 125 applications lost both machines. Each had to be moved by hand, on the operator's word, which would have taken about 13 minutes. A key between two of them was lost.
Nothing outside a site can tell a fire from a cut, and a site's two machines would go on confirming each other.

## What each part gains

| Part | Gains | Costs |
|---|---|---|
| A recorder beside the standby | The fence. Without it the model lowers an ID in 4 steps. | A round trip to it in each call, and wraps for keys within the site |
| The recovery as a view: the last one, with a mark that successors keep | No new agreement, title or state. Whoever serves the site later has read the mark. | A guarded view's wide quorum cannot count the site's machines, so it needs 4 of 5 witnesses |
| The recovery as a move, laid over the directory in the core | Ceilings, fetched keys and marks all come from moves | It is laid on again with each change of homes, in time that grows with the lost site's applications |
| A stamp on each stay | A recovery is one small record, and ends no stay that began after the site's last view | |
| Every stay with a recovery node ends by way of that node | An operator's command is right even if it has not heard of a recovery | Such a move asks the recovery node too |
| Salvage by a sealed deed | Tokens, and keys within the site. One message serves both, since a pad's permit is a deed too. | 16 bytes for each pad in a wrap |

## Options that lost

| Option | Against |
|---|---|
| The witnesses sign the recovery | Only a node and its witnesses know who those are. A signer would name the list itself, so signatures show no more than that two nodes say so, which TLS shows already. A recovery must also outlive its signers' certificates. If the map ever lists witnesses, ask for most of them. |
| Any run of the recorder's machine recovers a site, as after a blackout | A copy's seal does not stop the original. The model lowers an ID in 6 steps. |
| A standby that was left out leads once it has sealed the recorder | The same, in 9 steps. Witnesses do not hail such a machine, so its site is recovered instead. |
| A leader goes on in the recovery's view, since that names it | The recorder would confirm the calls that it had begun: 6 steps |
| The recovery lists its applications | It would grow with the directory, in every view |
| The recovery node gets `mask.key` itself | As a site's only neighbour and its recorder, it could read every key there. It gets a mask for its own slaves. |
| The recovery node gets the pads' tag keys | They serve whole binds, so it could claim other keys. A wrap for it leaves them out. |
| The recovery node rebuilds a key for a slave that has moved on | Keepers would send pads to a former home. It [hands on the wrap](../bugs/S350.md) instead. |
| It rebuilds every key at the recovery | That spends link key when it is scarcest, and a quick move would still outrun it |

## Evidence

[The model](../../crates/lab/sim/tests/models/recovery.rs) holds over 243,358 states with three views, two calls and a bad machine, and over 2,559,830 with a restart too. It catches six broken rules.
It takes the register as one step. A unit test shows that a recorder's quorum shares two witnesses with every wide one.

The first 2,000 seeds that lose a site found one bug: a recovery node whose own standby was the recorder could not ask it.
After that, 3,000 new ones passed, and 2,180 of them served at a recovery node. Those seeds start no second copies, and strike a destroyed site's other nodes only once its recovery is due.

| Run, with standbys | Result |
|---|---|
| `simulate lost-site` | 520 of 520 pairs rekey within 4.7 s, and nothing else is missed |
| The same with seed 9, tokens and one recovery node for all | The same |
| Every site guarded, and each loses a machine at once, three times | No miss in 66,000 rekeys |
| That with a head start of 20 s for 60, guarded and not | 875 and 963 shortages. The median wait is 2.2 ms in both. The busiest node sends 3,127 packets a second for 1,666. |
| `drill lost-site`, on 4 cores of a saturated machine | Fails twice, overloaded from the start: 42% and 8% of all rekeys were in time. It [passes on 32 quiet cores](../measurements/beside-0.2.0.md#a-lost-site). |
| The same with all of the site's pairs, and a fifth of the others | 520 of 520 within 7.2 s, and every key collected. It was still short of CPU: 10 of their next 5,200 rekeys were missed, and 519 of the others'. |
| `evacuate --back` on real processes, three times | The longest gap between rekeys was 0.16 to 0.22 s |

The first drill left keys uncollected. Its slaves dialled only the lost site before each retry, and so never asked the other.

## Finer rules

[The manual](../../docs/recovery.md) of release 0.5.0 leaves these out.

1. Each witness calls the site's machines twice a second, and takes part once none has answered for 3 s, or 20 of its last 32 calls had no answer before the next.
2. The recorder stops confirming, so the site can give out no more keys.
3. Most of the witnesses choose a view that records the recovery, and how high the site's IDs had got.
4. That news spreads. A machine believes the site itself, or a quorum of its witnesses, whom the signed map lists, or before `finalise` the site's signed settings. So change a guarded site's `witnesses` only in the operator's directory.
5. Each recovery node fetches the site's [deeds](../../docs/keepers.md#deeds) from the recorders, and from the site if that is back. Earlier keys come under one-time pad from their other node, or from their keepers.
6. A deed ends only when those holders say that its key is finished. A site that is back has them withdraw a key before it lets that expire.
