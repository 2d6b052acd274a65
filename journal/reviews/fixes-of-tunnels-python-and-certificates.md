# The fixes of tunnels, the Python client and certificates

A model that wrote none of them read the changes, and ran four short trials on the build of bbd8c929.

| Trial | Result |
|---|---|
| Two IPsec children inside one far subnet | [S962](../bugs/S962.md), in 2 of 2 runs |
| `revoke-cert` on a chain with a missing link | [S964](../bugs/S964.md), in 2 of 2 runs |
| A Python collection cancelled three times, then asked for whole, reversed or in parts | All 528 got the right keys |
| From 0.3.0's guard to the new agent, and back to 0.3.0's agent, once | The upgrade removes the old table. Going back leaves both, which by [S646](../bugs/S646.md) blocks the tunnel. No traffic was tried |

## The changed checks

By their diffs, `examples/ipsec.sh`, `examples/wireguard.sh` and `examples/tunnels/` are as strict as before. Only the way to find the table changed. `restarted.sh` is stricter, since a missing set no longer counts as lapsed.
The scripts of K642, K740, K741, K744, S646, S647 and S743 keep their conditions. S647's now passes `esp=""` to the shared rig, which was not compared line by line with the code it replaced.

## Not tried

The fixes of K740, K741, K744, K961, S647, S743, L915, A746, A703 and W751 were only read. Nothing ran under load or with failing nodes. These leads are left:

- A Python retry for a part of the IDs, after a lost reply, gets a new token.
- `--guard` reads no certificate, so it leaves 0.3.0's table until an agent starts.
- The rule for a gateway's own packets spares all TCP but a SYN, so a connection opened before the guard may go on in clear.
- `end_rivals` spares only the same child's local subnets, as in S962.
