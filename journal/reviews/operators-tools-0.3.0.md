# The operator's tools in release 0.3.0

A model read the code of `apply`, `batch`, `move`, `backup`, `thaw` and removals, and tried its leads on networks of three to seven nodes, as real processes.

| Find | Showed in | Control |
|---|---|---|
| [A920](../bugs/A920.md): `apply` leaves a revoked name in `peers` | 2 of 2 | Held |
| [L921](../bugs/L921.md): an open `batch` pipe spreads an offline removal | 3 of 3 | Held |
| [L922](../bugs/L922.md): a recorder leaves while the recovery node is down | 7 of 7 | Held |
| [W923](../bugs/W923.md): `retire-node --offline` of a lost site | 3 of 3 | Held |
| [W924](../bugs/W924.md): the trail omits changes to approvals | 2 of 2 | Held |
| [W925](../bugs/W925.md): a trail lacks approvers and lost races | 2 of 2 each | Held |

## Other leads

Each ran once, unless it says otherwise.

| Lead | Verdict |
|---|---|
| `move --stopped` | It does vouch for a silent recovery node, and the approver is not told. With both nodes truly off, IDs rose and the waiting key was collected. Noted in W924. |
| `apply` makes a node with evacuees `relay_only` | True, with exit code 0. They were still served, and `--back` worked. `status` then exited with 1, which was not traced. |
| Renewed keys stay pinned | True: under approvals, Bob's old key works after `sign` of a new one. `docs/certificates.md` allows that. `docs/approvals.md` says that earlier keys stop working, which holds only when the rule begins. |
| Retiring three of a stopped site's five voters | Not refused, but the site served again: four runs with a standby, one without. The rig's `alarms()` listed `no-active` for a serving machine. In the run that was traced, the node had raised it for 0.3 s, and `status` had no alarm. |
| Other commands spread a refused offline removal | Not `sync`, `finalise`, `pull` (those two also with `--force`), `thaw`, `revoke`, `evacuate` or `renew --operator`. |
| Backups with deltas, an auditor, and long or odd names | They restore. With deltas, `restore` signs an edition of its own, which `pull` later lists as having lost a race. A later revocation and restriction held. |
| Files as people save them | 23 forms each of a network file and a batch. The only misreadings were W751's: bare carriage returns, and silence about an empty batch. |

## Not tried

- Upgrades, `thaw` after a blackout, and the runbooks.
- Commands under load, with a checked record of clients' calls.
- A failed request for editions in `survey`, or a failed fetch in `earlier_in_force`.
- `move --stopped` while the recovery node is cut off and still serving.
- `remove-standby --offline` of a dead standby that had served alone.
