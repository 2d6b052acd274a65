# K789: a master's former home that lies can choose the key for an `Idempotency-Key` that it guesses

**Limit of the design.** A master's former home that lies can choose the key for an `Idempotency-Key` that it guesses, until it is retired. Use random tokens.

**Found by** a model reading the journal against the code.

**Cause.** A deed is sealed under its key's tag key, which the key's destination has too. A sole keeper can make up a whole wrap that has no mask.

**Fix, for keepers and for a slave's former homes.** A deed with a token now carries a [voucher](../decisions/riders.md) under its source's mask. A key whose deed has none is kept, but no retry gets it, unless its destination is still the slave's home. The same holds for a wrap with one pad and no mask. A node that has no mask serves as before.

**Cost.** 17 bytes and one HKDF for each such deed. After a lost disk, a retry gets 503 until its keys end if its slave has moved and its deed is from release 0.3.0 or another mask, or if its key has one pad and is older than the mask.

**What remains.** A master's former home is the source of the deeds that it hands on, so it can vouch for any. An honest one that had answered the token would send the same bytes, and [that retry must get its keys](W786.md).
A new home asks again only after it has lost its disk, so a liar must otherwise guess at the time of the move.

**Tests.** The two that name this bug in `crates/lab/sim/tests/scripted/keepers/deposits.rs`. `a_masters_former_home_would_choose_no_key_…` in `moves/tokens.rs` shows what remains.
