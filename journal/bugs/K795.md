# K795: a collected key is never erased, within the fault budget

**Open, with no test in CI yet.** A collected key is never erased, within the fault budget: `search --seed 8796190036082`.

**Found by** a model reading the journal against the code.
