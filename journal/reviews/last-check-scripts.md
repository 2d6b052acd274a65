# The last check: the scripts of earlier bugs

A model ran all 145 commands by which the bugs of release 0.2.0 (16) and of `9f647e8` (129) were first shown, on a release build with the code of `6796255a`.
**142 passed at their first run: 15 of 16, and 127 of 129.** None showed a loss, a wrong answer or a new bug, and none was run again on that build.

| Script of | Failure | Verdict |
|---|---|---|
| [P16](../bugs/P16.md) | The grid refuses 941 and the cities 390, against limits of 559 and 345. The hub's 338 pass. | A known issue |
| [W91](../bugs/W91.md) | The master still gets `catching_up` after its move, so the check is never reached | Outdated by [W111](../bugs/W111.md): a move needs most witnesses, and one of two is out of reach |
| [L2](../bugs/L2.md) | Python's TLS raises an error when a reply comes after the script's close, 10 ms after its call | A race in the script, [seen before](older-scripts.md) |

## Changed forms

Each keeps every check and limit of its script. They are not in the repository, and no second model checked them. Each bug's page names its own test.

| Script of | The change | On the build with the bug | On this build |
|---|---|---|---|
| W91 | A fourth node, linked to `west` and `north`, and paused with them | A final 400, and later the key | `catching_up`, and later the key |
| L2 | That TLS error is ignored at the close | 20 of 80 retries are answered wrongly | None is |
| [W9](../bugs/W9.md) | It waits for the restarted standby before `add-node` | All nine faults | None |
| [A12](../bugs/A12.md), a peer's | It asks for `keybraid-catch-up/3`, not `/1` | Not run | The node grows from 28 to 29 MB |

## Passes that prove little

- A12's script for a peer asks for a protocol that has gone. Its changed form is above.
- In [A4](../bugs/A4.md)'s, the node that should offer the forged editions refuses to start with them. The two tests on that page cover a peer's offer.
- [P8](../bugs/P8.md)'s replays seeds that have drifted, and [P3](../bugs/P3.md)'s depends on timing. Both bugs are still open.

## Earlier runs

| Build | Passed | Failures |
|---|---|---|
| `c8438a9b`, partly a debug build | 141 of 145 | P16, W91, P3 and W9. K8's three first lacked their example programs, and are counted by their second run. |
| `c8438a9b`, with data on a disk, and without P16's and five more | 135 of 139 | W91, P3, L2 and S25 |
| `1a7f07c5` | 143 of 145 | P16 and W91 |

- **W9** adds a node before a restarted standby listens. `add-node` then exits with 1 and asks for `admin sync`, as does `status`, and `sync` clears that. Release 0.2.0 does the same when the standby is down.
- **[S25](../bugs/S25.md)** gave up with "a stall was too long", beside eight other scripts on four cores. No connection was cut. A second run, alone, passed.

## Method

Each script had its own network and process namespaces, and its data in memory. The 21 that are heavy or depend most on timing ran one at a time on four cores, and the rest four at a time on each of two other sets of four.
A fault search used the idle time of some of those cores, at the lowest priority, and the 32 cores had a load of 27 to 87. The run took 11 minutes.
