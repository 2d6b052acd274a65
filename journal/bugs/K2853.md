# K2853: after a move, a new key from one master started the minute again for another master's read keys

**Found by** a model testing the core.

**Promise broken.** RTY5: the minute carries on after a move, unless the old node is silent or the slave asks for so old a key. So KEY20 and SEC11 are late too.

**Takes** plain use: a slave with masters at two nodes is moved.

**Steps.** Bob reads a key from one master under a token, and they rekey four times a second. At 45 s the other master takes a new key. Move Bob, who collects that at his new home. The first pair rekeys until 85 s. Bob asks for the first key under its token.

**Expected** 400. **Got** the key. By reading it goes at about 105 s, so up to a minute is added.

**How often.** 2 of 2. If he leaves the other master's key alone, it held in 2 of 2.

**Cause.** `Partings::oldest_asked` (`crates/site/core/src/stock/ledger/partings.rs`) had one ID for each slave, and every count at or above it was dropped. But each node numbers its own keys. Here a key issued 45 s later had the lower ID.

**Fix.** It has one ID for each pair. That costs one more entry for each master of a moved slave.

**Test.** `another_masters_key_with_a_lower_id_does_not_start_the_minute_again_after_a_move`, in `crates/lab/sim/tests/scripted/delivery/minute.rs`. It fails without the fix. The script that first showed it holds, and is deleted.
