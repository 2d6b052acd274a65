# K793: a node that restarts within every 6 hours never renews its mask, with no alarm

**Open, with no test in CI yet.** A node that restarts within every 6 hours never renews its mask, with no alarm. A recovery node never erases three.

**Found by** a model reading the journal against the code.

**Where.** `journal/decisions/renewing-masks.md`, at `39c58c8e`.
