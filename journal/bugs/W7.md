# W7: `/readyz` was wrong both ways

**Found by** models testing storage and the HAProxy recipe. A node whose disk had hung said that it was ready. A site with no witnesses served its callers, but HAProxy had dropped it.

**Cause.** Ready meant only that the witnesses had leased serial numbers.

**Fix.** `/readyz` needs a role, no commit outstanding for a second, and a lease or a loan. A loan counts only once the node has stopped waiting for its lease, and the active machine tells its
standby of it. The recipe polls `/servingz`, which needs only the role and the disk, since `dec_keys` takes no serial number. What safety rests on still asks for the lease itself.

**Cost.** One byte in each message to a standby. A balancer closes its connections to a machine whose sync takes over a second.

**Tests.** The simulator's `scripted/readiness.rs`, and `bugs/cases/w7_readyz_is_wrong.py` for the endpoints and the recipe.
