# Gateways by ETSI GS QKD 020: built, and waiting for a tester

[`gateway.patch`](gateway.patch) has seven commits. It is not on main because only its author has tested it.

```sh
git am -3 journal/unfinished/gateway.patch
git rm journal/unfinished/gateway.{patch,md}
python3 -m bugs known-issues --write
cargo test -p keybraid --test processes gateway::
PATH=$PWD/target/debug:$PATH examples/gateway.sh NEW_DIRECTORY
```

Then add `docs/gateways.md` to the README's table, and a line to the changelog. If a release comes first, enrolling with `--behind` must wait until every node has the patch:
an older node skips that member, and would give out keys that never cross. Nothing enforces that yet.

## Design

A foreign application is enrolled at the gateway's node, which stands in for it, so the core is unchanged. The adapter is the crate `site/gateway`.

- **Outward.** The master's node withholds its reply until the gateway has sent the key on and heard `relayed`. With a slow peer, a late call leaves its key for the next.
- **Inward.** The gateway hides the peer's key under a key of the pair. Both nodes store the result, and the slave's node collects the pad to open it.
- **Voids** succeed only on the word of every machine that could have given the key out.

| Option, not built | Why not |
|---|---|
| Foreign keys in the core's ledger | The ledger, replication, recorders and moves would each need a second kind of key |
| A separate process | Nodes still need hooks, and it needs its own standby and trail |
| Inward keys stored only at the gateway | One disk loses them, and every `dec_keys` crosses the network |
| A pool of keys filled ahead | It spends key on idle pairs, and bypasses the core's checks |

The patch's `journal/decisions/gateway.md` has the reasons, figures and limits.

## What has run

| Check | Result |
|---|---|
| 19 tests on real processes. Under load: kills, pauses, a cut between the gateways, lost disks and standbys. Without: an old disk, moves, the guards, and a peer that is slow, silent, repeats itself or voids. | Pass, with L360 as an expected failure. In one of five runs, one test failed in its set-up, when a node was told to stop by a signal whose sender was not found. |
| Six planted mistakes | Each caught |
| `examples/gateway.sh`, with `curl`; by hand, PyPI's ETSI 014 client and `keybraid key` | The same keys at both ends |
| 1,000 rekeys a second, half each way, on four busy cores | In memory, all within 200 ms, twice. **On a shared disk, 112 of 20,000 missed.** |
| transeuroogs-kms, before the second copy for a slave at the gateway was added | 50 keys each way |
| `schemathesis`, likewise | Ten reports remain, each a 400 or 503 that is meant |
| Six fuzz targets, on seeded changes | Pass |
| Clippy, and the tests of `client`, `config`, `etsi`, `https`, `model` and `node` | Pass |

## What has not

- **The fault search and the checker.** The adapter does its own I/O, outside the simulator. The drill checks keys and the order of IDs, but not the 200 ms.
- The rest of CI, libFuzzer, a release build, long lines, and an hour's rows in `crossings.db`.
- A cut between the gateway and our own nodes, a full disk, a revocation, a lost site, evacuating the gateway, renewing its certificates, two peers at once, and SKIP with `accept_single_path`.

## Next

1. A tester, who starts with that list, and with the order of ready keys across a takeover or a move.
2. L360, a loss: a peer's key is not copied again, so a move and then the gateway's lost disk lose it.
3. Profile the run on a disk.
4. `status` and metrics for peers, `gateway.toml` in bundles, and the drafts' acknowledgements. `enrol --behind` also writes a certificate that nodes refuse, and the Python client shows only `single_path`.
