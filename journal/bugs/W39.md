# W39: `/readyz` gave 200 while the standby's hung disk stopped every `enc_keys`

**Found by** a model testing the fix of [W7](W7.md).

**How it showed.** Two of three voters were down, so the active machine could not go alone, and its commits waited for the standby. It refused calls, and gave 200 for 5 s. So did a standby whose partner's disk hung.

**Cause.** A machine asked only whether its own disk had hung.

**Fix.** The active machine asks how long the node's commit has waited, for either disk, and tells its follower.

**Cost.** A byte in each heartbeat.

**Test.** `readiness::nor_is_its_partner_while_commits_wait_for_it`.
