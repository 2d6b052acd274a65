# K789: a keeper or a former home can choose the key for a token that it guesses

**Open, with no test in CI yet.** A keeper or a former home can choose the key for a token that it guesses. The threat model states it.

**Found by** a model reading the journal against the code.
