# K795: a collected key is never erased, within the fault budget

**Known issue.** A collected key is never erased, within the fault budget: `search --seed 8796190036082`.

**Found by** a model reading the journal against the code.
