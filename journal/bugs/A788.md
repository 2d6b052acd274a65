# A788: with a read-only configuration, one lost disk undoes a node's revocations until it catches up (A58's remainder)

**Open, with no test in CI yet.** With a read-only configuration, one lost disk undoes a node's revocations until it catches up (A58's remainder).

**Found by** a model reading the journal against the code.
