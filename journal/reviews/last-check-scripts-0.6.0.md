# The last check of 0.6.0: scripts, upgrades, the audit and installation

**It is not clean:** the audit exits with 1, P2433's script still fails, and one of three demos missed two rekeys. No new loss or wrong answer was found.
A model that wrote none of the code ran this on `8d9980bd`, unless a line names another commit. The machine's 32 cores had a load of 60 to 240, so none of it judges the 200 ms.

| Part | Result |
|---|---|
| `audit run full`, at its full 3,000 pairs, on 10 shared cores | **It failed,** on [704 `dropped-call` and 99 `stopped` findings](#the-audit). It found no other broken safety promise in 720,000 rekeys, and caught 84 of 84 planted defects. |
| The first scripts of 0.5.0's bugs, on 0.5.0's rig | Of 102, 86 hold, 12 fail and 4 were not run. [Both sets' failures](#the-scripts-that-failed) are below. |
| The first scripts of 0.3.0's bugs, on 0.3.0's rig | Of 191, 182 hold, 7 fail and 2 were not run |
| Two joined networks upgrade from 0.5.0 under load, go back, upgrade again and finalise, with lost disks | Two new seeds hold. All 28,491 keys were collected, and 115,447 audit entries were checked. Two more hold on `c8ac1d1f`, with 29,817 keys. |
| `cargo install --locked --git`, and its `demo` on two cores | It installs, with other people's crates built beforehand. The demo passes, at 0.5% of the load. |
| The Debian package of that program, unpacked, and its `demo` on two cores | **The first run failed:** 2 of 891 rekeys were late, by 24 ms at most, in the 8 s after the cut. A second passes. Both were at 0.5% of the load, while other work kept over 30 cores busy. |

The package also needs `keybraidd`, which came from installing `keybraid-node`. The Python package and two scripts' example programs were debug builds of `15aa3a3c`, whose client is the same.

## The audit

The cores were saturated. The recorder and lone machines stalled for up to 4.7 s, and 149,485 rekeys were late only by a stall. It was run once.

| Finding | When | Cause |
|---|---|---|
| 398 `dropped-call`, each a TLS error | At the two busy sites s15 and s01, 2.5 to 4.1 s after a restart | Probably the [alert](../../docs/api.md) that turns away a crowd of handshakes, which the audit does not excuse. The record does not name the alert. **0.5.0's run had none of these.** |
| 306 `dropped-call`, each a refused connection | 2.1 to 5.7 s after the second kill of all 60 nodes had ended. The audit allows 2 s. | Not traced. [0.5.0's run](last-check-scripts-0.5.0.md#the-audit) had 139 there, for up to 2.2 s. |
| 83 `stopped` | After that same blackout | Calls were refused as `overloaded`, or the pair was still waiting for an earlier one |
| 16 `stopped` | From 10 s after two nodes came back with empty disks | `shortage` although supply was ample, which is [P2434](../bugs/P2434.md). About 3,000 rekeys missed so, where 0.5.0's run had 1,878 and no `stopped`. |

About 35,500 rekeys were missed in all, two thirds of them as `overloaded`. 0.5.0's run missed 4,831, with a fifth as many late by a stall. The two releases were not run side by side, so this cannot tell a slower build from a busier host.
Six keys were lost with both of their nodes' disks, which the audit excuses.

The lead model ran it once more on the same build, on 16 cores of a quieter host. That exited with 0, and broke no safety promise. It missed 4,149 rekeys, over half of them as `overloaded` just after the double blackout, and such refusals took a median of 277 ms. This does not explain the first run's findings.

## The scripts that failed

Both sets ran at once on six cores, beside the upgrades. A failure is still counted if the script later held alone, or as a changed copy.

| Script | Why |
|---|---|
| **P2433's pause** | **The bug is listed as fixed.** Alone it failed in 2 of 3 runs, with 12 and 15 rekeys missed and a longest of 227 ms. On three earlier builds it failed in 11 of 11. Its control held in 3 of 3, and 0.5.0 took 516 to 548 ms on the same host. So the fix halves the wait, and leaves no margin on a busy host. |
| W2598, W2622, P2601 and P2737 | They are known issues |
| W2741 and S2739 | Each fix uses a folder that the pod or the unit gives, and the first script does not. The project's own versions hold. |
| L2850's first | It [cannot be staged](../bugs/L2850.md), since the heir now refuses. Its second holds. |
| P2431, P2596, P2597 and S1480's first | Late or refused calls on the crowded cores. Each then held alone in 3 of 3 runs. |
| W2500 | Its two moves took too long to stage it. It held alone. |
| S627 | Its staging counts only `peer_unreachable`, and a full quota abroad [now gives `quota`](../bugs/S2595.md). A copy that counts both holds. |
| K1481, L648, L673, L680's second and L684's | By design, [as in 0.5.0](last-check-scripts-0.5.0.md#the-scripts-that-failed) |

Both sets had also run whole on `c8ac1d1f`, and most of the first on `fc8ef192`. These failed only there:

| Script | Why |
|---|---|
| S2594 | Once, 2 of 12 pairs got `overloaded` on the crowded cores. None got `quota`, which is the bug. |
| W2855 | As W2500 |
| S2418 | In 2 of 7 runs. Its network is young, which is [S3620](../bugs/S3620.md). A copy that waits 6 s more held, in one run. |
| S649, W694 and S2738 | The example programs were missing, or the Python package was 0.5.0's |

S1480's failed there too, as a restart with 600 CAs took over 10 s. Ten more such restarts on the crowded cores took 0.7 to 10.9 s.

## What was not run

- The scripts of P2430, P2432, P2435 and S2700, which need eight cores of their own. All four are known issues.
- Those of W682 and W695, which need a build of `ece3a7b`, and the first scripts of bugs from before 0.3.0.
- The README's two commands as they are written, on two cores.
- The data of releases before 0.5.0.
- The `deb` profile's build. The package was not installed or booted.
