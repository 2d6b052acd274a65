# Gateways: a node stands in for each foreign application

**Problem.** National networks meet at gateways that speak ETSI GS QKD 020, and Keybraid could not name an application outside itself. The master's network chooses a key's ID and bytes.
The core chooses both for every key that it stores, and parses its IDs. [The manual](../../docs/gateways.md) has the result.

## Design

A foreign application is enrolled at the gateway's node, which calls the key service in its name. So quotas, caps, priorities, revocation, retries and erasure apply as to any pair. The core, its messages and its records are unchanged.

| | Steps | In the [crate](../../crates/site/gateway/src) |
|---|---|---|
| Outward | The master's node takes a key and withholds the reply. The gateway collects the key and sends it on. `relayed` releases the reply. Only the ID [is stored](gateway-duties.md). | `ready.rs`, `export.rs` |
| Inward | The gateway takes a key of the pair as a pad. The peer's ID, the pad's ID and their XOR go in a book on the machines of both nodes. `dec_keys` claims the row and collects the pad. Erasing the pad erases the key. | `import.rs`, `book.rs` |
| Void | A row is claimed or voided, and never changes back. A book gives out by itself only [what another machine sent to its run](../bugs/W530.md), and `voided` needs all of them, so there is no vote. | `holders.rs`, `voids.rs` |

## Options

Only the last of each group was built, so the others have no figures.

| Question | Option | Verdict |
|---|---|---|
| Where | Foreign keys in the core's ledger | The fault search would cover them, and they would be restored like any key. But the ledger, replication, recorders and moves all go by serial numbers, and would each need a second kind of key. |
| | A separate process, with a certificate for each foreign application | Nodes still need hooks for IDs and marks, and it needs its own standby and trail |
| | In the daemon, beside the core | Chosen |
| Inward rows | Only at the gateway | Every `dec_keys` crosses the network, and one disk loses keys |
| | At both nodes, or at two neighbours too if those are one | Chosen |
| A slow peer | Wait for it in every call | A peer that takes 180 ms never serves a client that has no `Idempotency-Key` |
| | A pool that is filled ahead | It spends key on idle pairs, and its replies bypass the core's checks |
| | A late call leaves its key, and the next trades its own for it | Chosen. The two machines compare their highest IDs, so IDs still rise. |

**Wrong guesses.** The first book trusted its own disk, so a restored copy delivered a voided key. Now a row from an earlier run is checked against a second book, and its void is never called a success.
The first version also had one book when the slave lived at the gateway, and answered a large body with 413, which the standard lacks.

## Measured

`KEYBRAID_MEASURE=1 cargo test -p keybraid --test processes many_callers_rekey -- --nocapture` has 500 rekeys a second due each way for 20 s, and checks every key.
Two networks of four nodes and their load shared four cores of a busy machine (load average 150 to 220 on 32 cores), in the test build, on loopback, with no standbys.

| Data folders | Served in 200 ms, of 20,000 | Refused | Median | p99 | Worst |
|---|---|---|---|---|---|
| In memory | 20,000 | 0 | 29 ms | 75 ms | 115 ms |
| In memory | 20,000 | 0 | 33 ms | 63 ms | 81 ms |
| On one shared disk | 19,888 | 58 | 59 ms | 182 ms | 235 ms |
| In memory, with catching up, and links of 500 kbps in place of 2,000 | 20,000 | 0 | 37 ms | 70 ms | 98 ms |
| Likewise, on one shared disk | 19,119 | 609 | 107 ms | 204 ms | 248 ms |

The miss was not profiled. A rekey then waited for eight commits in a row. [It now waits for seven](gateway-commits.md).

| By hand | Result |
|---|---|
| [transeuroogs-kms](https://github.com/seidkoudia-max/transeuroogs-kms), built with Go 1.26.3 in place of 1.27, with `version_4_ids` and a URN in `identities` | 50 keys each way through `curl`, all the same at both ends, none refused |
| `schemathesis` on ETSI's file, `--seed 1 -n 100 --continue-on-failure`: once as it is, and once with an enrolled pair's names put in | 3,085 cases. No reply breaks the schema, and no bad request is accepted. It still reports ten. Four are the 503 that the standard gives for several targets or a mandatory extension. Six are a 400 for what only the schema allows: a value that is not base64, a `null` ID, no target, or an unconfirmed void of all. |
| Six planted mistakes: in the order of ready keys, their voiding, the check of an old disk, a peer's own names, the second copy, and the mark of a repeat | Each failed the test that is meant for it |

## Catching up

**Problem.** A book that was new to a pair, or had an old or empty disk, spoke as if it knew the pair's past. That lost keys ([L360](../bugs/L360.md)) and gave three kinds of wrong answer ([W450](../bugs/W450.md), [W451](../bugs/W451.md), [W452](../bugs/W452.md)).

**Rule.** In each run, and whenever a pair's homes change, a book copies every other book of the pair, those of former homes too. Until then it denies no key, voids none, and marks those that it gives out.
A former home answers only once it knows of the move, and takes no row after that.

| Option | Verdict |
|---|---|
| Ask former homes in each call | Not built. It restores no second copy, so two lost disks an hour apart lose a key. |
| Push every change to every book, by a stored cursor | Not built. Restarts would be cheap, but each row travels twice, and a new home cannot tell a silent former one from an empty one. |
| Pull everything, the latest rows first | Chosen. It costs nothing between restarts. |

| Measured, in the test build on four very busy cores | Before | After |
|---|---|---|
| One [fault run](../reviews/gateway.md) of 10,000 keys: delivered and also `voided` | 25 | 0 |
| The same: first deliveries that were marked as possible repeats | 15% | 23% |
| The same: calls to void that got 503 | 144 | 1,338 |
| Catching up with 1.8 million rows, an hour's at 500 a second, in 330 MB | | 94 s when they were new, 55 s after a plain restart |

## Limits

- Errands between our machines are authenticated by TLS alone, where the core's messages also have a MAC. They hold no key, but whoever forges one can make the two ends differ.
- A key that is ready or withheld is in the trail as `issued`, although its master may never get it. A gateway's events have `own_id`, which is the ID in those entries.
- A ready key waits for a twelfth of `key_lifetime_s`, and a machine that is in session with its partner gives none out unless that one answers.
- A peer may have 8,192 unfinished keys, and a void of all is acknowledged for 1,024.
- `gateway.toml` is read only at a start, and no change sends it to a machine. Backups hold it if it is in the machine's bundle, but not the files that it names.
- The core's fault search does not cover the adapter, which has [its own](gateway-search.md).
