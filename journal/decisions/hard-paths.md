# Paths that are hard to find or to cross

Three kinds of refusal had been seen on real machines while a path had key. Each was first reproduced in virtual time, in
[`detours.rs`](../../crates/lab/sim/tests/scripted/detours.rs).

## Relays that go silent together

On a 4 by 4 torus, with 2 to 6 relays paused and a path left, a first request was refused for 74 of the sets tried. There were two causes.

- A stalled lane cast suspicion on all of its relays. After two tries nearly every relay was suspect, and there is time for four.
- A suspect was only a last resort. With one live path left, the second lane went through a silent relay every time.

Now the hop before a silent relay probes it after 6 ms and names it to the source after 20 ms. The source avoids just that relay,
at once. A second path that must pass it counts as missing, so after 120 ms the key takes one path and says so. No set is refused.

| Not chosen | Why |
|---|---|
| Declaring the link down sooner | A busy machine stalls for 20 ms often, and a link that is down refuses everyone. A report only starts another booking, and is withdrawn when the first comes through. |
| Every node probing its neighbours on news of an outage | It finds all silent relays in two rounds, but has the same fault everywhere at once |

Each silent relay on a lane still costs 20 ms, so a request can get round about eight in turn.

## An empty disk

A node came back empty after 10 ms to 5 s, and was asked ten times over the next second. Of 1,440 rekeys, 246 failed.

| Cause | Now |
|---|---|
| A link's seed waited 1 s after its last draw of any kind | Only after its last seed |
| The first draw of a session waited for the next tick | It is made at once |
| A peer that said it had lost its secrets was doubted for 500 ms, and a destination for 250 ms more | One rule: it is probed, and has 40 ms to deny it |
| A source with no request of its own tried to ship a secret once a tick, while a slave waited for its key | Every 10 ms, for 150 ms |

No rekey fails now. All of the node's link key goes with its disk, so it serves from what its devices hold. A device that
releases key in bursts may hold none yet.

## Far pairs

On a ring of 200 with 0.6 ms a hop, a lane of 160 hops takes 200 ms to book and then cross. Only a stock's first shipment skipped
booking, and only if gossip showed 4 s of key, so 5 of 30 early rekeys were refused. A lane of 64 nodes or more now never books if it is thin,
since no floor applies to it, or if a first request waits for it. Falling back to one path was not chosen: it would weaken every far pair's first key.
