# K382: a lease covers a WireGuard device that has lost its key

**Known issue.** If WireGuard restarts at both ends with no pre-shared key, or the same one, while both agents are stopped, traffic passes without the network's key for up to `max_age_s`. Give the two ends' own files different keys.

**Found by** a model [testing the tunnels' guard](../reviews/cities.md).

**Cause.** The kernel's lease names an interface, and cannot see its keys. A running agent looks at those every 2 s.

**Fix to try.** Lease the interface's index, which changes when it is made anew. That leaves a peer that is replaced on the same interface, as in the test.

**Test.** `bugs/cases/k382_wireguard_unkeyed.py`.
