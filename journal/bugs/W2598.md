# W2598: a peer's key is taken under an ID that one of our own pairs has, so one ID goes to two pairs

**Known issue.** No fix has landed.

**Found by** a model testing gateways and devices.

**Promise.** B4, IDS1 and GW23. Neither the README nor "What rests on the other operator" has this exception.

**Takes** a peer that names such an ID. It will not happen by chance, but IDs are no secret. No key leaks.

**Steps.** Alice gets a key for Bob, both in our network, and Bob collects it. The mock peer sends other bytes under that ID, from Zoe to Bob.

**Expected.** `failed`, as for an ID that we exported.

**Got.** `relayed`. Bob collects a second, different key under the same ID, with no mark of a repeat.

**How often.** 2 of 2: the other run was for a different slave, by SKIP. The control, with an exported ID, held.

**Cause (read).** `vet` (`crates/site/gateway/src/import.rs`) asks only the registers, which list only IDs that have crossed. K664's page named this case as "read, not run", and its fix left it out.

**Fix.** Answer `failed` to an ID that is recognisably of this network. Another Keybraid's IDs have the same layout, so that needs something in an ID that names its network. Otherwise, state the limit in both places.

**Test.** `bugs/cases/w2598_peer_names_one_of_our_own_ids.py`.
