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

The last also keeps a hand-over from being undone, since the machine that gave way has just missed those peers.
A ping's nonce is the time when it was sent, so every answer measures a round trip, however late. Doubts and roll calls allow for it, and peers further than 15 ms are left out of the sample.

## The vote

A longer yield at the standby would not do: it yields only if it hears that its partner lives, and that word is lost as often as any other. The voters have good lines to the healthy machine, so they choose.
To leave a claim unheard is no more than a lost packet, so no safety rule depends on it.
