# A change of role must be able to help

**Problem.** On loopback, a peer that does not answer in 30 ms is gone. On a real line it may be far, behind a queue, or just coming back. Sites changed roles for all of those ([S77](../bugs/S77.md), [S81](../bugs/S81.md)),
and a lossy machine could win the vote ([S79](../bugs/S79.md)).

## Giving way

| Option | Outcome |
|---|---|
| Wait for seconds of silence from the peer | Not built. An isolation that spreads takes the partner within a second, and until then every rekey with that peer misses. A scripted test demands that none does. |
| Act at once only if most peers are silent | Not built, for the same reason: the first peer to go may be the only one that matters |
| No hand-over within some seconds of the last | Not built. It slows the loop without ending it, and keeps a machine that is really cut off. |
| **Ask for lasting evidence of the standby's health** | Kept. The silence may be 80 ms old, but the standby must have reached that peer without a miss for 5 s. |

That alone left 4 hand-overs in 48 simulated cuts of a relay. A cut can be too short for the standby to see, and still leave the active machine's connection waiting for a timeout.
So haste is now only for a peer that a stock waits for, or for several peers at once, and one relay is given 3 s. That left none. A machine that has given way for one peer is [slower](../bugs/S95.md) to take the node back for it.

A ping's nonce is the time when it was sent, so every answer measures a round trip, however late. Doubts and roll calls allow for it, and peers further than 15 ms are left out of the sample.

## The vote

A longer yield at the standby would not do: it yields only if it hears that its partner lives, and that word is lost as often as any other. The voters have good lines to the healthy machine, so they choose.
To leave a claim unheard is no more than a lost packet, so no safety rule depends on it.

Each row adds to the last. The figures are from 60 simulated spells of 2 s, with 20 rekeys a second: how often the lossy machine ended up active, and the rekeys missed.

| Change | Standby, 5% | Standby, 20% | Active, 20% | Active, 40% |
|---|---|---|---|---|
| Voters prefer a machine that all have answered | 1, 6 | 0, 3 | | |
| A message that the line held up earns the partner no patience | 0, 0 | 0, 0 | 16, 230 | 1, 31 |
| Of two that all have answered, they prefer the one that needed fewer pings | 0, 0 | 0, 0 | 7, 96 | 0, 0 |

What is left is [P51](../bugs/P51.md).
