# A2592: after a revocation, a pair's latest key stays good abroad while other pairs' long-collected keys are voided

**Known issue.** No fix has landed.

**Found by** a model testing gateways and devices.

**Promise.** GW26: voids go "500 a second and the latest first".

**Takes** plain use: a revoked application with several foreign partners.

**Steps.** Two networks. Alice has ten partners abroad. Each has collected 2,048 keys (34 minutes at one a second), and has one new key waiting. Revoke Alice. After 10 s, when 5,000 IDs have been named, the partners ask for the new keys.

**Expected.** 400 for all: those are the ten latest of 20,490 keys.

**Got.** 5 of 10, and then 7 of 10, were collected. With 20 partners and a mock peer, one more pair's latest key was voided every 4.1 s. After 60 s and 29,568 voided IDs, five had still not been named. At that rate, 100 partners take seven minutes.

**How often.** 3 of 3. The control, where one partner has all the old keys, held.

**Cause (read; the 4.1 s fits).** Only a pair's own queue is in order. `go_through` (`crates/site/gateway/src/chores.rs`) starts 16 duties of 128 IDs together, and all wait at the peer's one fair lock, `Peer::pace`. So each pair sends 2,048 IDs before the next sends any.

**Fix.** Order a peer's voids by age across its pairs, or at least give each pair one duty a turn. Within a pair, voids left by failed exports during an outage also stand ahead of a revocation's (not tried).

**Test.** `bugs/cases/a2592_old_keys_are_voided_before_the_latest.py`.
