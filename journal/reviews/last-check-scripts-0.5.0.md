# The last check of 0.5.0: scripts, switches and installation

A model that wrote none of the code did this.

## Switches that are off by default

| Switch | Where its comment is |
|---|---|
| `--crowded` | `site/node/src/command.rs` |
| The features `fips` and `planted-bugs` | `keybraid/Cargo.toml`, `site/core/Cargo.toml` |
| `standby` | `operator/model/src/network.rs` |
| An application's `shielded`, `refuse_single_path`, `accept_single_path`, `short_keys` and `version_4_ids` | `site/config/src/directory.rs` |
| `approvals` | `site/config/src/map.rs`. It named no journal entry. |
| A peer's `synchronous` | `site/gateway/src/settings.rs`. It pointed to a comment that had moved. |
| The link simulator's three switches for tests | `lab/links/src/config.rs` |
| `shielded` in a proxy, a tunnel and `key new` | Added, in `proxy/src/config.rs`, `tunnel/src/config.rs` and `commands/key.rs` |
| `request --rsa` and `--ml-dsa`, and `storage-key --wrap` | Added, in `commands/request.rs` and `commands/storage_key.rs` |

No switch or constant disables a speed-up, apart from `--crowded` and `synchronous`. Designs that lost are patches in [`unfinished/`](../unfinished), and the journal names each.

Three have no journal entry of their own, and none was measured:

- `synchronous` saves a request for each call to a peer. It is off since the standard makes it optional.
- `short_keys` saves link key in proportion. It is off since a size under 128 bits is usually one given in bytes by mistake.
- `--ml-dsa` gives signatures that a quantum computer cannot forge. It is off since every caller then needs TLS 1.3 with ML-DSA.

Left without such a comment are the options that choose what one command does (`--json`, `--dry-run`, `--force`, a workload's shape), the variables that size a test, and settings that are addresses or limits.
