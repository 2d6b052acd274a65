# W2598: a peer's key is taken under an ID that one of our own pairs has, so one ID goes to two pairs

**Known issue.** Every fix needs a new protocol, or ends the service of honest peers.

**Found by** a model testing gateways and devices.

**Promise.** B4, IDS1 and GW23. Neither the README nor "What rests on the other operator" has this exception.

**Takes** a peer that names such an ID. It will not happen by chance, but IDs are no secret. No key leaks.

**Steps.** Alice gets a key for Bob, both in our network, and Bob collects it. The mock peer sends other bytes under that ID, from Zoe to Bob.

**Expected.** `failed`, as for an ID that we exported.

**Got.** `relayed`. Bob collects a second, different key under the same ID, with no mark of a repeat.

**How often.** 2 of 2: the other run was for a different slave, by SKIP. The control, with an exported ID, held.

**Cause (read).** `vet` (`crates/site/gateway/src/import.rs`) asks only the registers, which list only IDs that have crossed. K664's page named this case as "read, not run", and its fix left it out.

**Why it stays.** A gateway must either tell our IDs from an honest peer's by their bits, or look each one up.

| Way | What stands against it |
|---|---|
| Refuse an ID with our layout and one of our nodes' numbers | Every Keybraid numbers its nodes from 0 and takes its serials from the clock, and the tag is random to a gateway. So this refuses all keys of any peer that is a Keybraid. |
| Export keys under another layout | A peer of 0.5.0 still sends IDs that look like ours, and must be served. A setting for each peer would be a feature. |
| Put a checksum of the network in new IDs | It works, but an ID has no bits to spare: see below |
| Mark every such key as a possible repeat | The mark would be on all of an honest Keybraid's keys, and plain clients ignore it |
| Enter our own IDs in the register | That is a round trip to other nodes in every `enc_keys`, which would then fail during a cut |
| Ask the node that the ID names | It forgets a key once that is finished, and its trail goes with its disks. It would need a lasting, copied record of its serials, and a new message. Keys from a Keybraid would also stop whenever our node of the same number was down. |

**No test of the bits is free.** Say that a gateway refuses a set of IDs which holds all that our nodes can issue. An honest peer may send any ID, so if that set is one part in 2^k of those with our layout, a Keybraid of 0.5.0 loses one key in 2^k, and our IDs have k fewer free bits. All 122 are in use: 62 for a serial that follows the clock, 14 for the node, 3 for the grade and 43 for the tag.

- From the tag, 20 bits would refuse one honest key in a million. They would also let a slave of another pair pass with a chance of 2^-23, where it is 2^-43.
- From the serial, which has 16,384 values a millisecond, 20 bits leave a node 16 keys a second before it runs ahead of its clock.

So an exact answer needs the lasting record and the new message of the last row. That is possible, and is a new protocol. This is an argument, and no code was tried.

The harm is bounded. The two keys have different bytes and different masters, and `dec_keys` names the master, so no slave is given one for the other. `docs/gateways.md` now lists this among what rests on the other operator.

**Test.** `bugs/cases/w2598_peer_names_one_of_our_own_ids.py`.
