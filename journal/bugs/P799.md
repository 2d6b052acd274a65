# P799: p48 is not mended

**Open, with no test in CI yet.** P48 is not mended. In a simulated nine-minute rush across one district's six links, at a supply of 0.57, pairs of sites that ask for under half of a fair share got 59% of their rekeys. In 0.2.0 they got 72%. Many ask only every 10 to 120 s.

**Found by** a model reading the journal against the code.
