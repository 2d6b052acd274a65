# A2200: a revoked application gets a key as a cut heals

**Closed.** A [greeting](A190.md) is now heeded as each reply leaves, at the machine that has the caller. It had been heeded only as a call came in.

**Found by** A190's script in CI, once: a revoked caller at a standby got one key, 0.4 s after the cut had healed. The other gaps were found by reading.

| Gap | Rule now |
|---|---|
| A call that was inside the node, or that a standby had passed on, was not held | Its reply waits, and is refused after 150 ms. The core then hears that the keys were not sent. |
| A dialler's queued messages went a round trip ahead of its greeting, and opened the stock | Each end's greeting goes with its protocol versions |
| A far stock serves without hearing its destination, as a slave's node does. Only pairs with the greeting's sender were held. | While any node is ahead, so is every node that has not greeted. It is dialled. |
| A standby ignored its partner's later greetings, and the partner checks names but not certificates | They hold all of a standby's calls. Every greeting is passed on, even one that the passer has caught up with. |
| A machine that answered no question for 5 s was forgotten, though its connection was open | Its next message brings the doubt back, at the partner too |
| A call that had waited for an edition was not checked against its certificates | A reply is checked again against the names and certificates that have been revoked since its call came |

**How it showed.** The unchanged script held in 30 of 30 runs with pauses, and 49 heals with pauses of up to 120 ms showed nothing. It took lines of 4 ms before the cut, and pauses of up to 300 ms at either machine throughout.
Then 6 of 96 heals gave one or two keys, 0.2 to 0.7 s after the heal. Which gap each took was not recorded. With the fix none of 35 did, and A190's three cases and this page's script each held in 64 of 64 runs at a host load of 130 to 230, half of them with pauses.
A standby that had been cut off alone gave 36 keys to a revoked certificate in 1.8 s.

| Option | Why not |
|---|---|
| Holding passed calls in the core | It knows no greetings, and a reply can wait there for a commit afterwards |
| Keeping a connection's messages back until its greeting | A first call to a far node would lose the round trip that its early messages save |
| Refusing every reply that a greeting overtakes | In a large network, calls open connections while revocations spread |

**Limits.** Release 0.4.0 greets after its queued messages, so that gap stays towards it. A false greeting also stops slaves whose master's node cannot be reached. No test stages the last row alone.

**Tests.** `crates/keybraid/tests/processes/daemon/greetings.rs`, whose four tests fail without the fix, and `bugs/cases/a2200_standby_serves_what_its_partner_has_revoked.py`.
