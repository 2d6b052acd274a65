# P52: a standby that loses packets can hold up the active machine

**Known issue.** A standby whose own interface loses 40% of its packets can hold up the active machine for over 200 ms, in about one spell of a thousand.

**Found by** a model whose change added packets, and so changed which ones the test loses. No shipment is involved.

**How it shows.** The active machine called the roll 18, 97 and 197 ms after the call, and claimed only at the third. The rekey took 244 ms.

**Cause.** The standby still reached some voters each time. One spell at 20% loss was traced: each word from the standby ended a roll call, and the next came up to 90 ms later, though a commit was still unconfirmed.

With [P51](P51.md)'s repeated pings it showed in none of 1,080 spells, against one before. That is too few to call it fixed. Nor did it show in 3,600 more at 25% to 60%, before or after [replies needed fewer round trips](../decisions/round-trips.md).

**Fix, in part.** Any word from the standby, such as a call that it passed on, counted as an answer. So it was not asked again after a commit that it had not received, and its silence began anew. Now only a confirmation counts.

**Tests.** `a_standby_that_speaks_but_hears_nothing_holds_up_a_reply_no_longer_than_a_silent_one` in `crates/lab/sim/tests/scripted/standbys/stalls.rs` shows that part. `no_spell_of_loss_at_a_standby_would_cost_a_rekey` in `crates/lab/sim/tests/scripted/bad_lines.rs` runs spells until one costs a rekey, and is expected to fail. With 3 s between spells in place of 7, it showed in 5 of 6,000 at 35% to 45%. Regular cuts of 10 to 80 ms did not stage it.
