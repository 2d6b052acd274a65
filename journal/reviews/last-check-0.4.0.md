# The last check of 0.4.0

**It is not clean.** It ran on a release build of `987bb057`. Only [L87](../bugs/L87.md)'s fix came after that. The parts shared one machine, so none judges the 200 ms. [The seeds](last-check-seeds-0.4.0.md) have their own page.

| Part | Result |
|---|---|
| Four recorded runs with recovery sites, gateways and commands, judged by a model that wrote none of the code | 63,395 keys, 223 faults and 159 commands. No key was mismatched or reused, no ID fell, and only [C17](../bugs/C17.md) lost any. One key stayed on disk ([K1361](../bugs/K1361.md)). |
| An upgrade from 0.3.0 under load, back, and up again | Nothing was lost, of 15,312 keys in 47 restarts. It **failed** on a count in `report` ([W1342](../bugs/W1342.md)). |
| The first scripts of 0.3.0's bugs | 182 of 184 hold. L680's and L684's cannot be staged, since the fixes of L1000 and W1190 refuse a step of each. The project's own versions hold. |
| The first scripts of earlier bugs | 141 of 146 pass. P3 and P16 are open. L87 had come back, and is fixed. S25's ended on a stall, and was not run again. L27's is below. |
| `audit run full` | No safety promise was broken in 720,000 rekeys, and it caught 84 of 84 planted defects. It missed 17,184 rekeys, beside the other parts. |
| `demo` on two cores, installed from a git URL, and from a package of a test build of `b12095bd` | Both pass, at 0.5% of the load. A first run on busy cores missed one rekey, and failed. |
| `cargo test --workspace` on two cores | Not run |

**L27's script** fails because `pull` now keeps the move, and repeating it exits with 2 while the retirement waits for keys. The script then collects one key twice, and takes the second answer for a loss.

**A revoked master's keys** were collected abroad nine times, up to 3.4 s after `revoke`. The manual allows that until the peer has acknowledged the voids, but nobody confirmed that they were pending.

**The recorder's excuses could hide bugs.** Any two lost disks excused 3,565 missing trail entries. So were 482 sightings of ended keys on disk excused, with no time limit, and 206 marks that only the slave saw.

**Untraced.** A drill of takeovers on 12 cores has run out of open files in two of six runs, and never with 0.3.0. In three of 36 random layouts of nested WireGuard tunnels, reversing which is wider left a subnet with no peer.
