# A792: under approvals, one operator can crowd out another's revocation, and one is refused while a race is unsettled and a machine is down

**Open, with no test in CI yet.** Under approvals, one operator can crowd out another's revocation, and one is refused while a race is unsettled and a machine is down.

**Found by** a model reading the journal against the code.

**Where.** `journal/reviews/approvals.md`, at `39c58c8e`.
