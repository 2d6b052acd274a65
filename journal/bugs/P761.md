# P761: in a shortage, new guarantees that ask at one moment can be refused

**Known issue.** In a shortage, guaranteed pairs that ask at the same moment can be refused until their links have saved a key for each. That takes up to one of their periods after a guarantee is booked or a link's node restarts.

**Found by** a model doing a bank's daily work.

**What happens.** 200 pairs each have a guarantee of 15 bit/s, and each takes one key of 256 bits every 20 s, on the same tick. A critical pair overloads the links. 3% to 5% of the guaranteed calls get `shortage`, while the critical pair goes on getting keys. Six pairs with keys of 8,192 bits show it too, and so did four. Every pair is a fifth under its rate, about half of the links' room is booked, nothing has failed, and `status` says that each guarantee "survives the loss of any link".

**Trigger.** A shortage, which is when a guarantee matters, and streams that rekey by the clock.

**Promise broken.** `docs/planning.md`: "A guaranteed rate outranks every class" and "A pair may run 2 s and one key ahead of its rate" (RTE20, RTE23).

**Cause.** `crates/site/core/src/allowances.rs:45` lets *each pair* be one key ahead. `crates/site/core/src/policy/held.rs:16,24` holds 3 s of the booked rate and *one* key, 1,200 bytes, for all the pairs of a link together. Lower classes spend everything above that.

**The same elsewhere (by reading).** Guarantees from different sites share that one key on a common link. A key within a site needs two pads, each larger than the key.

**Fix.** A link saves the booked rate that its guarantees leave unused, until it holds the largest key for each of them.

**Not built.** Holding all that at once would leave no gap. But 200 guarantees would take 240 kB, and stop every class for four minutes on a link of 8 kbit/s. A stated key size needs a new field in the map.

**Cost.** In a shortage, unused guaranteed rate goes to others only once a link holds 1.2 kB for each guarantee.

**Runs.** Each case 2 of 2: 36 and 26 of 800 calls, and 4 and 7 of 24. Both controls, in which the pairs take turns, held.

**Tests.** Both cases of `bugs/cases/p761_guaranteed_pairs_ask_together.py` now hold. `pairs_that_ask_at_one_moment_are_all_served_in_a_shortage` in `crates/lab/sim/tests/scripted/guarantees.rs` shows the fix, and expects the first round to fail.
