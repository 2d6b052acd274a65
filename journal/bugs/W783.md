# W783: nineteen places in the manual contradict each other

**Open, with no test in CI yet.** Nineteen places in the manual contradict each other. The end of `promises/PROMISES.md` lists them.

**Found by** a model reading the journal against the code.
