# A47: a starting node serves a revoked application if its neighbours are starting too

**Found by** a model testing the fix of [A45](A45.md). It is another case of [A26](A26.md). **Open, and not attempted.**

**How it shows.** An application is revoked while its node and both neighbours are down, and the three start together. In 11 of 26 starts it got keys for about a second. With a CRL of 50,000 entries at 20 Mbit/s, one run lasted 16 s.

**Likely cause.** `CatchUp::give` names only the editions that a machine holds. One that is itself still catching up answers that it has nothing new, and passes the news on a second later. A dial that is refused just before a neighbour listens also ends the wait.

**Fix to try.** Have `give` name the editions that the machine awaits, and say if it has yet to hear its own contacts. Pass on at once what a start has fetched.

**Test.** `bugs/cases/a47_neighbours_start_together.py`, which shows it by timing.
