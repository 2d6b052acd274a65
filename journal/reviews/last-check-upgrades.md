# The last check: upgrades and installs

A model that had not written the upgrade ran this on release builds, on four cores of a busy 32-core host. The upgrades had the code of `e1f16033`, and passed on two earlier builds too. The installs had that of `d788bd21`, which lacks only the fix of W580.
It found [L520](../bugs/L520.md) and [W520](../bugs/W520.md) on earlier builds, and fixed both itself. In the runs below, no key was lost, wrong or repeated, and no ID fell.

## Upgrades

Each earlier release's own program bundled six nodes and ran them for a minute. Two were sites with standbys, if the release had those. One site had two links, one had a single link, and two nodes were relays.
The old program enrolled, revoked and moved applications as far as it could, exported each trail and made a backup. Four streams each rekeyed about three times a second, and every call was recorded.

| From | How | Outcome |
|---|---|---|
| Each of `57f07a3`, `7c3bf81`, `9f647e8` and 0.2.0 | The runbook | Passed. All nodes were ready 5.4 to 8.3 s after the stop. |
| Each of those | Stop all, start all, `finalise` | Passed, in 5.3 to 7.0 s |
| `57f07a3` | Through every release in turn | Passed |
| 0.2.0 | Standbys first, back to 0.2.0, and then the runbook | Passed |
| 0.2.0 | SIGKILL for every machine | Passed |
| 0.2.0 | A dead partner: `finalise --force`, `take-over --all` and `replace` | Passed |

These twelve runs shared the cores, and issued 20,445 keys. An `up` directory from each release also resumed, with its waiting key.

| What held | How it was checked |
|---|---|
| 1,450 waiting keys | They were between nodes, within one, or for a moved slave. Each came back with the same bytes, most after further restarts and lost disks. Finished keys got 400. |
| Tokens | Each run's 13 to 28 `Idempotency-Key` values gave their first keys. A key read under one, from `9f647e8` on, was given again. |
| Revocations | A revoked name, a name's earlier holder, a revoked certificate and a forbidden pair were refused, also after a change from a stale backup. |
| Reserves | None stayed frozen, and each link kept at least 80%, net of use and inflow. Nodes reported up to 30 kB discarded of 5.5 MB, and 54 kB of 4.7 MB on an earlier build. |
| 14,455 trail entries | Each was found unchanged. Old exports verified alone, with new ones and with the running trails. An altered one failed. |
| Backups | Each restored, was refused until `pull`, and then made a change. |
| Old bundles | A first day's bundle started with an empty disk. Wrapped keys got 503 until `sync` brought the mask. |
| Commands | `status`, `report`, `apply`, `pull`, `enrol`, `move`, `evacuate`, `guarantee`, `drain`, `add-link`, `retire-link`, `add-standby`, `hand-over`, `replace` and `renew` |

The instructions lacked these steps, and now have them:

- how to come from a release before 0.2.0;
- link simulators go first, since one from `57f07a3` makes `finalise` exit with 1 every time;
- a site with a dead partner needs `take-over`, even if it was serving alone;
- `finalise` after stopping everything, since nodes raise `no-mask` until a first change;
- a new backup, for the masks;
- the package is copied early, but not installed early.

Two comparisons of trails failed wrongly in rehearsal, and were corrected by their author. A query may show an entry from either machine of a site, so each machine's exports are now compared too. An export from `57f07a3` names no nodes, so its paths are compared only by query.

## Installs

| Way | `keybraid demo` |
|---|---|
| `cargo install --locked --git URL keybraid`, from a local repository | Passed, with 18,000 rekeys at 10% of the full load |
| `packaging/build-deb.sh`, and the 16 MB package unpacked | Passed, with 891 rekeys at 0.5% |

The package's demo chose its least load because its first trial had only 97.8% within 25 ms. A rehearsal did so too, with 80.4%. Two more starts, which were stopped once they had chosen, both took 10%. So one slow moment decides the load.

## Not tried

Installing the package, its units under systemd, real link devices, an upgrade with an outside CA, and one at full load.
