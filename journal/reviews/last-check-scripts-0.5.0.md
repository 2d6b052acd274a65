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

## Checks that changed after `c78fcaa4`

[Another review](changed-checks-for-0.5.0.md#after-c78fcaa4) has those that lost lines. This one read them too, and agrees on the four that are looser: the repeat after a host's stall, S641's wait, the search's minute of moving on, and `stalls` in `examples/doctor.sh`.
It also read the new tests, for any that could fail at random.

| Test | By reading, unless it says otherwise |
|---|---|
| S11's `a_site_with_almost_no_cpu` | **It had little margin.** It must show, and on two quiet cores its longest wait was as low as 1.2 s, against a limit of 1 s. This review [lengthened its pauses](../bugs/T780.md), so it now shows a site with a third of that CPU. |
| P2201's script | It cannot fail for a fast host, since it need not show or be staged. It cannot show a fix either. |
| `daemon/greetings.rs` | Pauses order its steps, and no clock does. Three of the four tests skip their assertion after a stall of the host, and do not say so. |
| The scripts of S23 and S2220 | Each may fail if the host stalls for about 2 s at one moment: before the expiry, or after the SIGTERM |
| The scripts of A2200, W2274 and W2280 | No dependence on the host's speed was found |
| The new tests in `lab/sim` and `gateway/src/search`, and the unit tests | They use no real clock. W2145's planted bug is kept to its thread. |
