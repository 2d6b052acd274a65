# P760: a guarantee within one site is booked for less link key than it burns

**Found by** a model doing a bank's daily work.

**What happens.** Alice and Anna are both at `west`, which has no standby and links of 8 kbit/s. `admin guarantee alice anna 5376` exits with 0. They ask at that rate, and there is no other traffic.

- If the pair is shielded, 3% to 10% of its calls get `shortage` once the stored key is gone, **with no fault**. `status` says "survives the loss of any link", and `guarantee-at-risk` is not raised.
- If it is plain, about 1% get `shortage` after one of the site's two links is cut.

The same guarantee to a far slave loses nothing in either case.

**Trigger.** Plain use of a guarantee near its links' room, for a pair whose keys are wrapped: at a site with no standby, or with a recovery node. The script books 96% of the room, and 91% showed it too.

**Promise broken.** `docs/planning.md`: "A guaranteed rate outranks every class, and survives the loss of any one link. If there is no room for that, the command exits with 2" (RTE20, RTE21).

**Cause.** `crates/site/core/src/policy/booking.rs:197-200` books the bare rate on one hop to each of two neighbours, whatever the pair's `lanes`.

- Each pad costs a quarter more than a key of 256 bits, and half more at 128 bits.
- A shielded pair's pads are shielded too (`stock/keepers.rs:72-77`), so each takes a second, longer path. The site's links carry about five times the rate, of which two are booked. Links beyond the neighbours carry some, and have nothing booked or held.
- Lines 165-169 book no backup for a plain pair, since it "can do without one" pad. By reading, the source goes on ordering the second pad the long way round, over the one link that is left.

**The same elsewhere (by reading).** The unbooked key comes out of other guarantees' room on those links. Keepers are chosen by their links' rates (`keepers.rs:89-96`), not by what was booked. `plan` takes such keys for free: see W764.

**Fix.** Such a guarantee is booked as two, one to each keeper, at 1.5 times its rate, with the pair's own lanes and a true backup. Booking and wrapping rank keepers by one function.

**Cost.** A site with two links can guarantee a third of what it was allowed to. One that was overbooked is marked at risk, or suspended, at the next change.

**Test.** `a_rate_fits_if_the_paths_that_are_left_after_a_loss_can_carry_it` in `crates/site/core/src/policy/booking.rs`. `bugs/cases/p760_guarantee_within_a_site.py` calls at the highest rate that is accepted, if any is.
