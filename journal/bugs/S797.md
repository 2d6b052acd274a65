# S797: takeovers are worse than in 0.2.0

**Open, with no test in CI yet.** Takeovers are worse than in 0.2.0. On 12 quiet cores, `drill takeovers --standbys --seed 8801 --head-start 15 --duration 45` missed 170, 22 and 4 rekeys, against none in three runs. Eight failed outright, and some got `warming_up`. Neither missed on 32. One run in the journal had 151 violations of unknown kind.

**Found by** a model reading the journal against the code.
