# The HSM, diagnosis and the protocol's changes, tried on real processes

A model that wrote none of these tried them as a user, on a host at a load of 120 to 200. So it judged answers, and not times. Each trial ran once.
It wrote the fixes below itself, unless a row says otherwise, and nobody else has tried those.

## Found

| Bug | Kind | State |
|---|---|---|
| [L2125](../bugs/L2125.md): after `finalise` and a move, a SKIP slave was refused a key from 0.4.0 | Loss | Fixed by its author. The script that showed it then held. |
| [L936](../bugs/L936.md): a lifetime that was raised by hand was not refused at a start | Loss | Fixed |
| [W2144](../bugs/W2144.md): a pair that refuses one path got a marked key, after a takeover during a move | Wrong answer, and by reading a loss for a SKIP slave | Seen once under load, and not in four stagings. The fault search found it too. That fix is another's, and the last two runs had it. |
| [S2121](../bugs/S2121.md), [W2122](../bugs/W2122.md): a crash at exit, and read-only bundles with a token | Stop, and a wrong exit code | Fixed |
| [W2123](../bugs/W2123.md), [W2124](../bugs/W2124.md): `explain` and `doctor` | Wrong advice | Fixed |

## Promises under load

An outside recorder and checker, which share no code with Keybraid, ran 30 uneven pairs with tokens, hang-ups, late collections and SKIP. Machines were killed, paused and cut off, lost their disks or were replaced, and changed their storage keys in mid-crash.
It was extended with SoftHSM2, approvals, syncs of 3 to 30 ms and the upgrade. The checker holds each call against these promises:

- Both ends get the same key, and none is lost or withheld. No bytes or ID come twice, and a pair's IDs rise.
- A retry is exact, a repeat is marked, and the marks of paths are true. No outsider or revoked caller gets a key.
- Each refusal is explained, no process ends by itself, the trail has each key, and service returns.

| Runs | Build | With | Keys compared |
|---|---|---|---|
| 2 | Before the commit order | Standbys, recovery sites, a gateway, the HSM and approvals | 6,577 |
| 1 | The same | Revocations and moves, with standbys, the HSM and approvals | 4,806 |
| 1 | The same | From 0.4.0, back, forward, `finalise`, and then into tokens, with a gateway and no other fault | 14,220 |
| 1 | The same | That upgrade with no HSM, among faults and lost sites | 6,639 |
| 2 | `20d50e58` | Power cuts and slow syncs, with standbys and recovery sites | 9,104 |
| 1 | The same | The upgrade among faults, with slow syncs | 7,432 |
| 4 | The same | Lost sites with the HSM and approvals; a mix; a gateway in power cuts; changes of lifetime | 15,648 |
| 2 | `fe87b3d9` | The upgrade among faults; and every feature at once. Both had slow syncs. | 12,644 |
| 2 | `04a0dbf0` | A gateway in power cuts, with slow syncs, with and without standbys | 9,633 |
| 2 | `6299c068` | Lost sites and moves; and every feature at once. Both had slow syncs. | 9,151 |

Every run showed [C17](../bugs/C17.md), which the clients provoke. Beside that and the table above, the checker reported only these:

- Keys withheld, and paths that did not add up, in two runs. `evacuate` had moved applications that a node served as their recovery node, to where the clients did not look.
- Handshakes that were closed while a token hung, and alarms at the end. Those that were looked at were `trail-gap`, which lasts two minutes after an old disk.
- A pair across a gateway that went unserved with slow syncs, which fits [P530](../bugs/P530.md).
- In two runs of 16 machines on two cores, pairs across the gateway stayed refused after the faults, and one read key came again, marked. One of those was repeated on eight cores, and served every pair. Later runs of that plan put the refusals down to [P2201](../bugs/P2201.md). The repeat was not traced.

## By hand

| What | Result |
|---|---|
| With every key of the CA, operators and machines in a token: `replace`, a standby that comes and goes, a recovery and return, `backup` and `restore`, a change of CA, a blackout, approvals, read-only bundles | Each kept its waiting keys. The manual lacked three steps. |
| 12 wrong modules, tokens and labels, in three files; 8 starts at once with a wrong PIN | Each error named its cause. The token saw one wrong PIN. |
| 300 rekeys a second, four times each in turn | The median was 2.2 to 2.7 ms with files and 2.2 to 2.9 with a token. The token took 3% to 8% more CPU. |
| Revoking while tokens hang ([A1960](../bugs/A1960.md)): at both machines, at their neighbours too, with approvals, as a delta, by certificate, with a partner killed | The caller was shut out by the time that the command ended, or within 0.6 s of that. No other rekey failed. |
| [K948](../bugs/K948.md) and [K1282](../bugs/K1282.md): 12 random nested layouts, with peers and sessions taken away | No packet went astray |
| `doctor` with a wrong clock, few files, a full or hung disk, no network, a paused partner | Each was named. A hung token gives an error after 30 s. |
| The proxy's and Java's examples; reading `crates/exchange` | Nothing found |

## Not tried

- A gateway's peer that repeats an ID or changes its form, which is what K1741 and K1114 are about. Both gateways here were Keybraid.
- Load past capacity, so no shedding, and no flood of handshakes.
- Anything that came after `6299c068`, and the upgrade after `fe87b3d9`.
- Keys that are left in files. The checker cannot open a wrapped storage key, so that check was off throughout.
- A real HSM, libFuzzer, the proxy's timing, and the package under `systemd-nspawn`.
