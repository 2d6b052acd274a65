# A2592: after a revocation, a pair's latest key stays good abroad while other pairs' long-collected keys are voided

**Found by** a model testing gateways and devices.

**Promise.** GW26: voids go "500 a second and the latest first".

**Takes** plain use: a revoked application with several foreign partners.

**Steps.** Two networks. Alice has ten partners abroad. Each has collected 2,048 keys (34 minutes at one a second), and has one new key waiting. Revoke Alice. After 10 s, when 5,000 IDs have been named, the partners ask for the new keys.

**Expected.** 400 for all: those are the ten latest of 20,490 keys.

**Got.** 5 of 10, and then 7 of 10, were collected. With 20 partners and a mock peer, one more pair's latest key was voided every 4.1 s. After 60 s and 29,568 voided IDs, five had still not been named. At that rate, 100 partners take seven minutes.

**How often.** 3 of 3. The control, where one partner has all the old keys, held.

**Cause (read; the 4.1 s fits).** Only a pair's own queue is in order. `go_through` (`crates/site/gateway/src/chores.rs`) starts 16 duties of 128 IDs together, and all wait at the peer's one fair lock, `Peer::pace`. So each pair sends 2,048 IDs before the next sends any.

**Fix.** Each pair has one void in each round of the peer's [share](../decisions/gateway-shares.md). A pair's first void names its latest 8 keys, and each next twice as many, up to 128. A revocation's voids replace those that failed exports had left for the same keys.

**Cost.** Four more calls for each revoked pair.

**Test.** `every_pairs_latest_key_is_voided_before_any_pairs_old_ones`, in `crates/site/gateway/src/search/stories.rs`.
