# W2598: a peer's key is taken under an ID that one of our own pairs has, so one ID goes to two pairs

**Known issue.** No exact fix exists: each ends some service that is promised. A new layout of IDs would narrow it.

**Found by** a model testing gateways and devices.

**Promise.** B4, IDS1 and GW23. Neither the README nor "What rests on the other operator" has this exception.

**Takes** a peer that names such an ID. It will not happen by chance, but IDs are no secret. No key leaks.

**Steps.** Alice gets a key for Bob, both in our network, and Bob collects it. The mock peer sends other bytes under that ID, from Zoe to Bob.

**Expected.** `failed`, as for an ID that we exported.

**Got.** `relayed`. Bob collects a second, different key under the same ID, with no mark of a repeat.

**How often.** 2 of 2: the other run was for a different slave, by SKIP. The control, with an exported ID, held.

**Cause (read).** `vet` (`crates/site/gateway/src/import.rs`) asks only the registers, which list only IDs that have crossed. K664's page named this case as "read, not run", and its fix left it out.

**Why no fix is exact.** ETSI 020 lets a peer choose any UUID. Take an ID that our node `n` can issue, and cut `n` and its witnesses off from the gateway and the slave's node. Compare two runs:

1. During the cut, `n` issues that ID to a pair on its own side, which it must be able to do. The peer learns it, and sends a key under it.
2. `n` issues nothing, and an honest peer happens to send a key under that ID.

The gateway and all that it can reach see the same in both. If it takes the key, the first run gives one ID to two pairs. If it refuses, it must refuse every ID that `n` could have issued meanwhile, and honest peers lose those keys. So a gateway either depends on every node, or refuses a set of IDs that it knows beforehand. What is left to choose is that set, and how often an honest peer meets it.

| Way | What stands against it |
|---|---|
| Refuse an ID with our layout and one of our nodes' numbers | Every Keybraid numbers its nodes from 0 and takes its serials from the clock, and the tag is random to a gateway. So this refuses all keys of any peer that is a Keybraid. [Tried](../unfinished/W2598-refuse-our-layout.patch): this bug's script then holds, and `examples/gateway.sh`, which joins two Keybraids, gets no key in 60 s. |
| The same, only for a peer that has no `machines` | The manual lets a Keybraid be named by `identities` too, and such a peer would stop at the upgrade |
| Export keys under another layout | A peer of 0.5.0 still sends IDs that look like ours, and must be served. A liar would claim to be one. |
| Take 20 bits of the tag for a checksum of the network | One honest key in a million is refused. A slave of another pair then passes with a chance of 2^-23, where it is 2^-43. |
| Use only the serials that have such a checksum | A lease of 2^26 would have 64 keys, where it must last a node for hours without its witnesses |
| Refuse the IDs in our nodes' leases | Every gateway must have stored a lease before it is used, so a start or a takeover would wait for the gateways. An honest node that started within the same few tens of milliseconds as ours of that number would lose all its keys until it restarted. |
| Enter our own IDs in the register, or ask the node that the ID names | `enc_keys` would fail during a cut, or a Keybraid's keys would whenever our node of the same number was down. A node also forgets a key once that is finished. |
| Mark every such key as a possible repeat | The mark would be on all of an honest Keybraid's keys, and plain clients ignore it |
| Set the top bit of the node's number in IDs that stay within the network, and refuse those | No Keybraid would ever send one, so this is the best. But it is a new layout in every reply, trail and query, halves the most nodes, and protects no ID from before `finalise`. A peer with random version 8 IDs loses up to one key in 16 if we have 1,000 nodes. It was not built. |

The harm is bounded. The two keys have different bytes and different masters, and `dec_keys` names the master, so no slave is given one for the other. `docs/gateways.md` now lists this among what rests on the other operator.

**Test.** `bugs/cases/w2598_peer_names_one_of_our_own_ids.py`.
