# The last check of 0.5.0: scripts, switches and installation

**It is not clean:** the audit exits with 1, for refused connections. No new loss or wrong answer was found.
A model that wrote none of the code ran this on `bfc49af7`, on a shared and busy machine, so none of it judges the 200 ms. One line of the product changed afterwards (`514f4034`), and was not run here.

| Part | Result |
|---|---|
| `audit run full`, on 10 cores | **It failed,** on [139 refused connections](#the-audit). It found no other broken safety promise in 720,000 rekeys, and caught 84 of 84 planted defects. |
| The first scripts of 0.3.0's bugs | 184 of 191 hold, on 0.3.0's rig. None needed `--rig HEAD`. |
| The first scripts of earlier bugs | 133 of 144 pass. [Both sets' failures](#the-scripts-that-failed) are below. |
| `cargo install --locked --git`, and its `demo` on two cores | It took 29 minutes of CPU. Three of three runs pass: one at 0.5% of the load, on cores that had other work, and two at 5%. |
| The Debian package, unpacked | Its `demo` passes on two cores, at 5%. `packaging/test.sh` passes, and again with the later unit. It held the release build, not the `deb` profile's, and was not installed or booted. |
| The tests that are not the simulator's, on two cores | 1,279 pass, and one fails: `no_target_panics`, at the line that `514f4034` mends |

**`cargo test --workspace` itself was not run on two cores.** The programs of a debug build were, each pinned to two. `processes` ran its 553 tests in 16 parts, and 66 other programs ran whole.
That leaves out the six programs of `keybraid-sim`, the documentation's tests, and the ignored tests, which that command skips too.

## The audit

The plan kills all 60 nodes twice, 2 s apart. Six then refused connections for 2.0 to 2.2 s after the last had been started, and the audit allows 2 s. Those calls are all of its 139 `dropped-call` findings.
The three whose logs were read were up within 0.3 s. A node keeps its API port shut until it has compared editions, for 1 s at most, or longer while its contacts are starting too (`spread/gate.rs`). 0.4.0 does so as well. Why that took 1.9 s here was not traced. The cores were saturated: 30,946 rekeys were late only by a stall.

The whole plan was not run again. A plan of only that double blackout ran alternately on the same cores, three times each. This build broke no promise. 0.4.0 had no `dropped-call` either, and failed twice on `stopped`.

The whole run also had 4,831 misses. Of those, 1,968 came as a node's pause of 12 s ended, and 1,878 were shortages from 10 s after two nodes came back with empty disks. Neither was traced. Five keys were lost with both of their nodes' disks, which the audit excuses.

## The scripts that failed

Release builds ran them, up to 12 at once on four cores. A changed copy is named as such, and the failure is still counted.

| Script | Why |
|---|---|
| P3, P8 (seed 450191820) and P16 | They are open |
| K1481 | It expects 400 for a second fetch after a close. That now gets a marked repeat, [by design](../bugs/K1481.md). |
| W12 | Its rig finishes a key by closing. It holds once a copy of the rig shows the reading. |
| L18 | Likewise, and likewise holds. With its own rig 51,200 keys stay unfinished, so **`one-copy` lasts 144 s after `replace`,** and the script waits 120 s. |
| L648, L673 and S10 | They call by SKIP with no terms, which [now gets 401](../bugs/L21.md). S10's holds in a copy that enrols with `accept_single_path`. The other two have tests of the new rule. |
| L680's second, and L684's | They cannot be staged, [as in 0.4.0](last-check-0.4.0.md). The project's own versions held in CI. |
| L27 | It takes the refusal of a repeated move for a revocation, as in 0.4.0. The move was kept, and all ten keys were collected. |
| L2's `slave_crash_loses_key` | Twice, Python raised an error for a reply that crossed the script's own close. A copy that ignores that error holds. |
| S25 | It could not be staged on the crowded cores. It passed in one more run, on quieter ones. |
| W682, W695, A7 and A8 | **Not run.** They need builds of `ece3a7b` or `7c3bf81`, and none was made. Nor was W21's one check that needs 0.1.0. |

L747's first run lacked the Python package. It holds with it, and is counted so.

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
| P2201's script | It cannot fail for a fast host, since it need not show or be staged. It cannot show a fix either. This review missed that it made T780's script fail, which CI found. |
| `daemon/greetings.rs` | Pauses order its steps, and no clock does. Three of the four tests skip their assertion after a stall of the host, and do not say so. |
| The scripts of S23 and S2220 | Each may fail if the host stalls for about 2 s at one moment: before the expiry, or after the SIGTERM |
| The scripts of A2200, W2274 and W2280 | No dependence on the host's speed was found |
| The new tests in `lab/sim` and `gateway/src/search`, and the unit tests | They use no real clock. W2145's planted bug is kept to its thread. |
| A190's script | It now lets the cut last 3.5 s before the heal. That is a **narrower staging**, since a shorter cut is no longer tried. |
| The scripts of L2311 and W2310 | Each must show, and did in ten of ten runs on quiet cores |
