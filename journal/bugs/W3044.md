# W3044: a gateway's machine with no `gateway.toml` passes every check, and counts as cover

**Found by** a model testing connectors and the operator's tools.

**Promise.** B11, and what `covered` means in `status`: the node goes on if either machine fails.

**Takes.** `add-standby` at a gateway, and later one failure. `docs/gateways.md` asks for the file on each machine, but `add-standby` makes a bundle without it and says nothing.
By reading, `replace` does the same when the file is only on the machine, where the manual puts it.

**Steps.** Join two networks. Start `east.standby` with no `gateway.toml`. Run `node --check` and `status`. Kill `east`.

**Expected.** A check says that this machine serves a foreign application whose `behind` names no peer of its own.

**Got.** Both exit with 0, and `status` shows `covered` and `No alarms`. Keys still cross after a hand-over, by the first machine. After the kill both directions get `peer_unreachable`, and `status` blames `far end down`.
It showed both after a real `add-standby` and in the script.

**Control.** With the file, Alice gets a key after the kill.

**Cause, by reading.** A missing file means no peers. The node's check (`crates/site/node/src/daemon.rs`) and its alarms never compare them with each `behind` at this node.

**Fix.** `node --check` fails, and `status` warns, while an application at the node is behind a peer that the machine lacks.

**Test.** `bugs/cases/w3044_gateway_without_its_file.py`.
