# A190: a revoked application is served across a cut that has healed

**Closed.** A connection opens with a greeting: the sender's editions, and a checksum of what it has revoked. If the receiver lacks one of those editions and has another checksum, no key leaves it for a pair with that node.
Calls and replies go on once it has the edition or the same revocations, and get `catching_up` after 150 ms. Partners pass greetings on, since each takes calls for the other. [A2200](A2200.md) has the gaps that the first fix left.

**Found by** a model [testing deltas and guarantees](../reviews/deltas-and-guarantees.md). Release 0.2.0 has the case of a whole edition too.

**How it showed.** A node was cut off while the operator revoked its application. The line came back at 0.5 Mbit/s, with a round trip of 60 ms. Behind 1,500 other revocations in deltas, that application got 97 keys in 7 s.
Behind a whole edition of 760 kB it got 182 in 13 s. Their slave's node knew of the revocation, so those keys were at one end only.

**Cause.** Only a machine that had been down waited for an edition. Heads went ahead as a connection opened, but only the first 16, and nothing waited for them.

| Option | Why not |
|---|---|
| Refusing every call, as after a start | A city's own pairs would stop whenever its trunk came back |
| Waiting for any later edition | A takeover during a whole edition would stop pairs for 20 s, although that revoked nothing |
| Holding back the other machine's messages | Votes and link key would wait too |

**Limits.** Good pairs across the cut wait for as long as the revocations take. A revocation that is made while a connection is open spreads as before.
A machine that says nothing for 5 s counts as cut off again, until its next message.

**Test.** `bugs/cases/a190_served_across_a_healed_cut.py`.
