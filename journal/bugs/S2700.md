# S2700: calls hang for seconds in a takeover by a machine that restarted 3 s before

**Known issue.** No fix has landed.

**Found by** a model testing failover.

**Promise.** DSK28, and that every call is answered. The manual advises 10 s between two stops "in a large network". This one has two sites. **Takes** two kills, 4 s apart.

**Steps.** With 2,000 pairs at 6,000 rekeys a second, kill the masters' active machine for a second. Kill its partner 4 s after the first kill. Expected: a takeover like the first. Got: 803 calls had no answer for a second, and 3,660 rekeys were missed. At 9,500 a second and with a third kill, 2,632 hung and 16,074 were missed. No key was wrong.

**How often.** 2 of 2 runs of the release build, and 3 of 3 with the study's patches. With the kills 10 s apart, no call hung in 2 of 2.

**Cause, guessed.** A client dials a lost machine again at a random time within 6 s (`REDIAL_SPARE_WITHIN` in `crates/site/etsi/src/client/site.rs`). So many have no connection to the heir, and all shake hands at once on its one core. It is probably the queue of S2415 and P460.

**Fix.** Have the active machine's replies say when its partner is back, so that clients dial at a pace that it sets. Do not report a site as covered until most of its callers are connected to both machines.

**Test.** `bugs/cases/s2700_heir_that_has_just_restarted.py`.
